description: >-
  The active processor is paused, and resumes directly after the takeover or much later. Its old
  epoch never reaches a neighbor.
seed: 114
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 5000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: pause, target: subject/active}
  - {expect: card.epoch.counter == $epoch + 1, target: subject, within: 1500ms}
  - {fault: resume, target: subject}
  - {wait: recovered}
  - {fault: withdraw, target: subject, value: 5000}
  - {fault: pause, target: subject/active}
  - {sleep: 2s}
  - {fault: withdraw, target: subject, value: 100}
  - {sleep: 1s}
  - {fault: resume, target: subject}
  - {wait: recovered}
  - {expect: redundancy.epoch.counter == $epoch + 2, target: subject}
  - {expect: neighbor.session_count == 1}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
