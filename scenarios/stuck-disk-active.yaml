description: >-
  The disk of the active processor hangs during commits. It yields to the standby.
seed: 127
topology_file: topologies/chassis.yaml
config_writers: {count: 2, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: hang-disk, target: subject/active, effect: redundant}
  - {expect: card.fib_epoch.counter == $epoch + 1, target: subject, within: 15s}
  - {fault: heal, target: subject}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P4, BFD]
