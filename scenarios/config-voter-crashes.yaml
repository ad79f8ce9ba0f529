description: >-
  The standby and the cards crash before and after they store a commit. The standby then
  takes over.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 20ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: failpoint, value: standby-before-store, target: subject/standby}
  - {fault: commit, target: subject}
  - {sleep: 200ms}
  - {wait: recovered}
  - {fault: failpoint, value: standby-after-store, target: subject/standby}
  - {fault: commit, target: subject}
  - {sleep: 200ms}
  - {wait: recovered}
  - {fault: failpoint, value: vote-before-store, target: "subject/standby,card-0,card-1"}
  - {fault: commit, target: subject}
  - {sleep: 200ms}
  - {wait: recovered}
  - {fault: failpoint, value: vote-after-store, target: "subject/standby,card-2,card-3"}
  - {fault: commit, target: subject}
  - {sleep: 200ms}
  - {wait: recovered}
  - {expect: redundancy.epoch.counter == $epoch, target: subject}
  - {fault: kill, target: subject/active}
  - {wait: recovered}
expect:
  held: [P3, P4]
  measurements: {excused_entry_count: {max: 0}}
