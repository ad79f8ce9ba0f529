description: >-
  The router splits five against five. Neither half has an active processor until the
  partition heals.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - fault: cut-fabric
    target: subject/active,card-0,card-1,card-2,card-3
    peer: standby,card-4,card-5,card-6,card-7
  - {expect: card.processor_live == false, target: subject, within: 2s}
  - {expect: processor.role != active, target: subject, throughout: 2s}
  - {expect: card.epoch.counter == $epoch, target: subject}
  - {fault: heal, target: subject}
  - {expect: card.fib_epoch.counter > $epoch, target: subject, within: 15s}
  - {wait: recovered}
expect:
  held: [P3, P4]
  measurements: {excused_entry_count: {max: 0}}
