description: >-
  Export blocks in an active processor that still imports, selects and programs its cards. It resigns
  after 2 minutes, and the standby sends the changes.
seed: 1
topology_file: ../topologies/chassis.yaml
steps:
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: failpoint, target: subject/active, value: stall-export, effect: takeover}
  - {fault: withdraw, target: subject, value: 100}
  - {expect: card.fib_epoch.counter == $epoch, target: subject, throughout: 110s}
  - {expect: card.fib_epoch.counter == $epoch + 1, target: subject, within: 40s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: neighbor.flap_count == 0, target: subject}
expect:
  held: [P3, P4, BFD, Advertisements]
  # The withdrawals arrive 2 minutes late, when the checker already takes their prefixes for unchanged. Until
  # then the helper forwards by its old routes. No other route or probe may be affected.
  tolerated: [P2, Forwarding]
  measurements:
    session_drop_count: {max: 0}
    expiry_count: {max: 0}
    stable_route_event_count: {max: 0}
    stable_lost_probe_count: {max: 0}
    unexplained_reset_count: {max: 0}
    stable_probe_failure_count: {max: 0}
