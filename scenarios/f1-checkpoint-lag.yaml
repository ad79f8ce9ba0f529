description: >-
  F1: the active processor is killed in mid-burst with the standby's checkpoint at least 50,000
  updates behind.
seed: 1
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 20000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 8}
steps:
  - {fault: failpoint, target: edge/active, value: stall-checkpoint}
  - {fault: failpoint, target: edge/standby, value: stall-standby-log, mode: nonstop-routing}
  - {churn: 20000, target: edge}
  - {expect: redundancy.checkpoint_lag >= 60000, within: 30s}
  - {sleep: 500ms}
  - {fault: kill, target: edge/active}
  - {fault: withdraw, target: edge, value: 500}
  - {fault: heal, target: edge}
  - {wait: recovered}
  - {sleep: 5s}
  - {dump: now}
  - {expect: session.flap_count == 0}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    recovered_change_count: {min: 100, mode: graceful-restart}
    reconnected_session_count: {max: 0, mode: nonstop-routing}
    checkpoint_lag: {min: 50000}
