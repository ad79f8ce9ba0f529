description: >-
  Kills follow 10,000 withdrawals by 0 to 30 ms, and each round restores the routes of the previous
  one.
seed: 104
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 5000, target: subject}
  - {fault: withdraw, target: subject, value: 10000}
  - &kill
    steps:
      - {fault: kill, target: subject/active}
      - {wait: recovered}
      - {dump: converged}
      - {fault: withdraw, target: subject, value: 10000}
  - {sleep: 3ms}
  - *kill
  - {sleep: 10ms}
  - *kill
  - {sleep: 30ms}
  - *kill
  - {expect: neighbor.session_count == 1}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
