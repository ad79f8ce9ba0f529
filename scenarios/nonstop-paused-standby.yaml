description: >-
  A paused standby does not slow the active processor during a burst. It is not ready meanwhile, and
  protects every session again when it resumes.
seed: 116
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 20000, target: subject}
  - {fault: pause, target: subject/standby}
  - repeat: 10
    steps:
      - {save: card.fib_change_count, as: changes, target: subject}
      - {sleep: 500ms}
      - {expect: card.fib_change_count > $changes + 500, target: subject}
  - {expect: redundancy.nonstop_routing_ready == false, target: subject}
  - {dump: now}
  - {fault: resume, target: subject}
  - {wait: protected, target: subject, timeout: 10s}
  - {fault: kill, target: subject/active}
  - {wait: recovered}
  - {expect: neighbor.session_count == 1}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
