description: >-
  The active processor can only send, and then only receive. Later the fabric between the processors
  is cut in each direction before a kill.
seed: 115
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 2000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: cut-fabric, target: subject/active, one_way: true}
  - {expect: card.fib_epoch.counter == $epoch + 1, target: subject, within: 5s}
  - &heal {steps: [{sleep: 1s}, {fault: heal, target: subject}, {wait: recovered}]}
  - {expect: neighbor.session_count == 1}
  - {fault: cut-fabric, target: subject/all, peer: active, one_way: true}
  - {expect: card.fib_epoch.counter == $epoch + 2, target: subject, within: 5s}
  - *heal
  - {expect: neighbor.session_count == 1}
  - {fault: cut-fabric, target: subject/active, peer: standby, one_way: true}
  - {sleep: 300ms}
  - {fault: kill, target: subject/active}
  - *heal
  - {fault: cut-fabric, target: subject/standby, peer: active, one_way: true}
  - {sleep: 300ms}
  - {fault: kill, target: subject/active}
  - *heal
  - {expect: neighbor.flap_count == 0}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, expiry_count: {max: 0}}
