description: >-
  The only running processor has a disk from before an acknowledged commit. It is not
  elected, and the cards forward until the other processor returns.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 20ms}
steps:
  - {churn: 1000, target: subject}
  - {fault: commit, target: subject}
  - {fault: commit, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: disk, value: old, target: subject/standby, for: 500ms}
  - {fault: stop, target: subject/active}
  - {expect: card.epoch.counter == $epoch, target: subject, throughout: 4s}
  - {fault: heal, target: subject}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P4]
  measurements: {excused_entry_count: {max: 0}, bfd_down_count: {max: 0}, withdrawn_route_count: {max: 0}}
