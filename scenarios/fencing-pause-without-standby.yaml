description: >-
  A short pause changes nothing. After a pause beyond the heartbeat timeout the only
  processor needs a new epoch and a recovery.
seed: 1
silence_timeout: 1s
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: pause, target: subject/active, for: 400ms, effect: redundant}
  - {sleep: 1500ms}
  - {expect: redundancy.epoch.counter == $epoch, target: subject}
  - {fault: stop, target: subject/standby}
  - {fault: pause, target: subject/active, for: 2s}
  - {expect: card.processor_live == false, target: subject, within: 1500ms}
  - {expect: card.fib_epoch.counter == $epoch + 1, target: subject, within: 10s}
  - {fault: heal, target: subject}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P4]
  measurements: {excused_entry_count: {max: 0}, bfd_down_count: {max: 0}, withdrawn_route_count: {max: 0}}
