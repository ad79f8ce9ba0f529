description: >-
  A cut between the two processors, in either or both directions, causes no switchover.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: cut-fabric, target: subject/active, peer: standby}
  - {expect: redundancy.reason ~ unreachable, target: subject, within: 3s}
  - {sleep: 1s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {fault: cut-fabric, target: subject/active, peer: standby, one_way: true}
  - {expect: redundancy.reason ~ unreachable, target: subject, within: 3s}
  - {sleep: 1s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {fault: cut-fabric, target: subject/standby, peer: active, one_way: true}
  - {expect: redundancy.reason ~ unreachable, target: subject, within: 3s}
  - {sleep: 1s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: redundancy.epoch.counter == $epoch, target: subject}
expect:
  held: [P1, P4]
  measurements: {excused_entry_count: {max: 0}, bfd_down_count: {max: 0}, withdrawn_route_count: {max: 0}}
