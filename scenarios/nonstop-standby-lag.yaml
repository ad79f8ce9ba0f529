description: >-
  F1: the active processor is killed in mid-burst with the standby at least 50,000 updates behind.
  The cards supply the rest.
seed: 105
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {fault: failpoint, target: subject/standby, value: stall-standby-log}
  - {churn: 20000, target: subject}
  - {expect: redundancy.checkpoint_lag >= 50000, target: subject, within: 30s}
  - {fault: kill, target: subject/active}
  - {fault: heal, target: subject}
  - {fault: withdraw, target: subject, value: 500}
  - {wait: recovered}
  - {expect: neighbor.session_count == 1}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
