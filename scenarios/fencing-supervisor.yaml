description: >-
  A switchover needs no supervisor. A new or resumed supervisor adopts the processes and
  respawns the dead one.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: stop, target: subject/supervisor}
  - {fault: kill, target: subject/active}
  - {expect: card.fib_epoch.counter == $epoch + 1, target: subject, within: 5s}
  - {expect: redundancy.ready == false, target: subject, throughout: 1s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {fault: pause, target: subject/supervisor}
  - {fault: kill, target: subject/active}
  - {expect: card.fib_epoch.counter == $epoch + 2, target: subject, within: 5s}
  - {expect: redundancy.ready == false, target: subject, throughout: 1s}
  - {fault: heal, target: subject}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P4]
  measurements: {excused_entry_count: {max: 0}, bfd_down_count: {max: 0}, withdrawn_route_count: {max: 0}}
