description: >-
  All ten processes die. They boot with two bad disks, one of them a processor's, and keep
  the epoch order and every acknowledged commit.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {fault: switchover, target: subject}
  - {wait: recovered}
  - {sleep: 500ms}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {save: redundancy.config_revision, as: revision, target: subject}
  - {fault: disk, value: old, target: subject/standby, for: 1m}
  - {fault: disk, value: empty, target: subject/card-0, for: 1m}
  - fault: stop
    target: subject/active,card-1,card-2,card-3,card-4,card-5,card-6,card-7
    effect: router-outage
  - {sleep: 500ms}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: redundancy.epoch.counter > $epoch, target: subject}
  - {expect: redundancy.config_revision >= $revision, target: subject}
expect:
  held: [P3, P4]
  measurements: {excused_entry_count: {max: 0}}
