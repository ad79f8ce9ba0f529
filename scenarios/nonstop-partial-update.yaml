description: >-
  Every neighbor pauses in the middle of its UPDATEs, so each kill finds half an UPDATE read.
seed: 102
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {fault: behavior, target: subject, behavior: {split_updates: 100ms}}
  - {churn: 2000, target: subject}
  - repeat: 3
    steps:
      - {sleep: 350ms}
      - {fault: kill, target: subject/active}
      - {wait: recovered}
  - {fault: heal, target: subject}
  - {expect: neighbor.session_count == 1}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
