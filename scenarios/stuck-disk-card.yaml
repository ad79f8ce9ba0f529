description: >-
  A card whose disk hangs keeps forwarding and follows a takeover. After a kill of that card, other
  processes are still respawned.
seed: 128
topology_file: topologies/chassis.yaml
config_writers: {count: 2, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: hang-disk, target: subject/card-2, effect: redundant}
  - {sleep: 1s}
  - {fault: kill, target: subject/active}
  - {expect: card.fib_epoch.counter == $epoch + 1, target: subject, within: 5s}
  - {wait: recovered}
  - {fault: kill, target: subject/card-2, effect: degradation}
  - {fault: external, target: subject/transit-2, value: link-cut}
  - {fault: kill, target: subject/standby}
  - {wait: protected, target: subject, timeout: 10s}
  - {fault: heal, target: subject}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P4]
