description: >-
  A killed or paused card causes no switchover. A card that is paused through a switchover
  follows the new epoch.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: kill, target: subject/card-2}
  - {wait: recovered}
  - {fault: pause, target: subject/card-3}
  - {sleep: 1500ms}
  - {save: card.fib_sequence, as: sequence, target: subject/card-4}
  - {expect: card.fib_sequence > $sequence, target: subject/card-4, within: 500ms}
  - {fault: resume, target: subject}
  - {wait: recovered}
  - {expect: redundancy.epoch.counter == $epoch, target: subject}
  - {fault: pause, target: subject/card-5, for: 2s}
  - {fault: kill, target: subject/active}
  - {expect: card.fib_epoch.counter == $epoch + 1, target: subject, within: 10s}
  - {wait: recovered}
expect:
  held: [P3, P4]
  measurements: {excused_entry_count: {max: 0}}
