description: >-
  A software upgrade of both processors during a burst reconnects no session.
seed: 123
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 5000, target: subject}
  - {fault: upgrade, target: subject}
  - {wait: recovered}
  - {expect: neighbor.session_count == 1}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
