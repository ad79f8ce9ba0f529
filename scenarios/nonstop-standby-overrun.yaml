description: >-
  The standby falls past the end of the retained input and is no longer ready. The first time it
  synchronizes again before the kill. The second time it does not, and graceful restart takes over.
seed: 106
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 5000, target: subject}
  - &overrun
    steps:
      - {fault: failpoint, target: subject/standby, value: stall-standby-log}
      - repeat: 16
        steps:
          - {fault: clear, target: "subject/dialed-0,dialing-0", value: soft}
          - {sleep: 200ms}
      - {expect: redundancy.nonstop_routing_ready == false, target: subject, within: 30s}
  - {fault: heal, target: subject}
  - {wait: protected, target: subject, timeout: 10s}
  - {fault: kill, target: subject/active}
  - {wait: recovered}
  - {expect: neighbor.session_count == 1}
  - *overrun
  - {fault: kill, target: subject/active}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: neighbor.flap_count == 0}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, expiry_count: {max: 0}}
