description: >-
  Twenty kills during a burst, each at the instant that the router first reports that it is ready
  again. Every session continues, and none is held down.
seed: 112
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 10000, target: subject}
  - repeat: 20
    steps:
      - {wait: protected, target: subject, timeout: 10s}
      - {fault: kill, target: subject/active}
  - {wait: recovered}
  - {expect: neighbor.session_count == 1}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
