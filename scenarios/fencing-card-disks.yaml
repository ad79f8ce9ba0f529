description: >-
  Cards restart with old, empty and corrupt disks, also while a deposed processor is
  paused, and never return to its epoch.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: pause, target: subject/active}
  - {expect: card.fib_epoch.counter == $epoch + 1, target: subject, within: 5s}
  - {fault: disk, value: old, target: "subject/card-0,card-1"}
  - {fault: resume, target: subject}
  - {wait: recovered}
  - {fault: disk, value: empty, target: "subject/card-2,card-3"}
  - {wait: recovered}
  - {expect: card.epoch.counter == $epoch + 1, target: subject}
  - {fault: disk, value: corrupt, target: "subject/card-4,card-5"}
  - {fault: kill, target: subject/active}
  - {expect: card.fib_epoch.counter == $epoch + 2, target: subject, within: 10s}
  - {wait: recovered}
expect:
  held: [P3, P4]
  measurements: {excused_entry_count: {max: 0}}
