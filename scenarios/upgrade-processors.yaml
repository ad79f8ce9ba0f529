description: >-
  A software upgrade replaces the standby, switches over and replaces the other processor,
  and loses no probe.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: upgrade, target: subject}
  - {expect: redundancy.epoch.counter == $epoch + 1, target: subject}
  - {expect: redundancy.switchovers.last.cause == planned switchover, target: subject}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P4]
  measurements: {excused_entry_count: {max: 0}, bfd_down_count: {max: 0}, withdrawn_route_count: {max: 0}}
