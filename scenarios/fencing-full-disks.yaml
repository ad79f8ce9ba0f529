description: >-
  A process with a full disk does not vote but follows the winner. A standby with a full
  disk blocks commits, and can still take over.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: disk, value: full, target: "subject/card-0,card-1"}
  - {expect: card.ready == true, target: subject, within: 10s}
  - {fault: kill, target: subject/active}
  - {expect: card.fib_epoch.counter == $epoch + 1, target: subject, within: 5s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {fault: disk, value: full, target: subject/standby}
  - {sleep: 2s}
  - {save: redundancy.config_revision, as: revision, target: subject}
  - {expect: redundancy.config_revision == $revision, target: subject, throughout: 1s}
  - {fault: stop, target: subject/active}
  - {expect: card.fib_epoch.counter == $epoch + 2, target: subject, within: 5s}
  - {fault: heal, target: subject}
  - {expect: redundancy.config_revision > $revision, target: subject, within: 10s}
  - {wait: recovered}
expect:
  held: [P3, P4]
  measurements: {excused_entry_count: {max: 0}}
