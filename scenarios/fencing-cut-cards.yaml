description: >-
  Cuts around a minority of the cards cause no switchover. A card that is cut off takes its
  ports down, and reconciles when the cut heals.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: cut-fabric, target: subject/card-1}
  - {expect: card.ready == false, target: subject/card-1, within: 2s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {fault: cut-fabric, target: subject/card-2, peer: active, one_way: true}
  - {sleep: 2500ms}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {fault: cut-fabric, target: subject/active, peer: card-3, one_way: true}
  - {sleep: 2500ms}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {fault: cut-fabric, target: subject/card-4, peer: cards}
  - {sleep: 2500ms}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {fault: cut-fabric, target: subject/card-5, peer: card-6, one_way: true}
  - {sleep: 2500ms}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {fault: cut-fabric, target: "subject/standby,card-0,card-1,card-2", peer: "active,card-3,card-4,card-5,card-6,card-7"}
  - {sleep: 2500ms}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: redundancy.epoch.counter == $epoch, target: subject}
expect:
  held: [P3, P4]
  measurements: {excused_entry_count: {max: 0}}
