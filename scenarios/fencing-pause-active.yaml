description: >-
  The standby takes over from a paused active processor, which then wakes up and becomes
  the standby without reaching a card or a neighbor.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - repeat: 2
    steps:
      - {save: redundancy.epoch.counter, as: epoch, target: subject}
      - {fault: pause, target: subject/active}
      - {expect: card.epoch.counter == $epoch + 1, target: subject, within: 1500ms}
      - {sleep: 500ms}
      - {fault: resume, target: subject}
      - {wait: recovered}
      - {expect: redundancy.switchovers.last.cause == heartbeat timeout, target: subject}
      - {expect: card.fib_epoch.counter == $epoch + 1, target: subject, throughout: 500ms}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P4]
  measurements: {excused_entry_count: {max: 0}, bfd_down_count: {max: 0}, withdrawn_route_count: {max: 0}}
