description: >-
  A standby whose disk hangs is not ready, and no commit is acknowledged meanwhile. Routing goes on.
seed: 126
topology_file: topologies/chassis.yaml
config_writers: {count: 2, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: hang-disk, target: subject/standby, effect: standby-outage}
  - {expect: redundancy.ready == false, target: subject, within: 10s, throughout: 1s}
  - {dump: now}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: redundancy.epoch.counter == $epoch, target: subject}
  - {fault: kill, target: subject/active}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P4, BFD]
