description: >-
  No process can write its log. The router still removes the routes of a failed neighbor, and
  survives two kills.
seed: 125
topology_file: topologies/chassis.yaml
config_writers: {count: 2, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: block-log, target: subject}
  - {fault: behavior, target: subject/transit-0, behavior: {never_reconnect: true}}
  - {fault: reset-neighbor, target: subject/transit-0, value: hard}
  - {expect: session.families.0.received_count == 0, target: subject/transit-0, within: 2s}
  - {fault: kill, target: subject/active}
  - {expect: card.fib_epoch.counter == $epoch + 1, target: subject, within: 5s}
  - {wait: protected, target: subject, timeout: 10s}
  - {fault: kill, target: subject/active}
  - {expect: card.fib_epoch.counter == $epoch + 2, target: subject, within: 5s}
  - {wait: recovered, timeout: 10s}
expect:
  held: [P1, P2, P3, P4, BFD]
  measurements: {lost_probe_count: {max: 0}}
