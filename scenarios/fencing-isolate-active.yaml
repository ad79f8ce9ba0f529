description: >-
  The active processor loses the fabric in either or both directions, or loses only the
  cards. Its API still answers, and the standby takes over.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: cut-fabric, target: subject/active}
  - {expect: card.fib_epoch.counter == $epoch + 1, target: subject, within: 5s}
  - {sleep: 1s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {fault: cut-fabric, target: subject/active, one_way: true}
  - {expect: card.fib_epoch.counter == $epoch + 2, target: subject, within: 5s}
  - {sleep: 1s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {fault: cut-fabric, target: subject/all, peer: active, one_way: true}
  - {expect: card.fib_epoch.counter == $epoch + 3, target: subject, within: 5s}
  - {sleep: 1s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {fault: cut-fabric, target: subject/active, peer: cards}
  - {expect: card.fib_epoch.counter == $epoch + 4, target: subject, within: 5s}
  - {sleep: 1s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: redundancy.epoch.counter == $epoch + 4, target: subject}
expect:
  held: [P1, P2, P3, P4]
  measurements: {excused_entry_count: {max: 0}, bfd_down_count: {max: 0}, withdrawn_route_count: {max: 0}}
