description: >-
  The standby is at its descriptor limit when the active processor dies. It yields to the respawned
  processor long before the grace period ends.
seed: 129
topology_file: topologies/chassis.yaml
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: limit-descriptors, target: subject/standby}
  - {fault: kill, target: subject/active, effect: control-outage}
  - {expect: card.fib_epoch.counter > $epoch, target: subject, within: 10s}
  - {expect: neighbor.synchronized == true, target: subject, within: 5s}
  - {fault: heal, target: subject}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, BFD]
  measurements: {expiry_count: {max: 0}}
