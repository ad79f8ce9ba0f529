description: >-
  The FIB stream of one card is half open while its heartbeats work. The card follows the table
  again within seconds, with no switchover.
seed: 130
topology_file: topologies/chassis.yaml
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: half-open-fabric, target: subject/card-3, peer: active, value: card-control}
  - {sleep: 200ms}
  - {save: card.fib_change_count, as: changes, target: subject/card-3}
  - {expect: card.fib_change_count > $changes, target: subject/card-3, within: 10s}
  - {expect: card.ready == true, target: subject/card-3, within: 5s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: redundancy.epoch.counter == $epoch, target: subject}
  - {expect: neighbor.flap_count == 0, target: "subject/transit-[^3]"}
expect:
  held: [BFD, Advertisements]
