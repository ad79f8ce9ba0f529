description: >-
  The successor dies too: before its election, directly after it, and 10 to 400 ms later. Sessions
  continue or restart gracefully, and no unchanged route is lost.
seed: 113
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 2000, target: subject}
  - {fault: kill, target: "subject/active,standby"}
  - {wait: recovered}
  - &first {fault: kill, target: subject/active}
  - &second
    steps:
      - {fault: kill, target: subject/active}
      - {fault: withdraw, target: subject, value: 200}
      - {wait: recovered}
  - *first
  - {sleep: 10ms}
  - *second
  - *first
  - {sleep: 30ms}
  - *second
  - *first
  - {sleep: 60ms}
  - *second
  - *first
  - {sleep: 100ms}
  - *second
  - *first
  - {sleep: 200ms}
  - *second
  - *first
  - {sleep: 400ms}
  - *second
  - {expect: neighbor.flap_count == 0}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, expiry_count: {max: 0}}
