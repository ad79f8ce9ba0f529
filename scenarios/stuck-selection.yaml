description: >-
  Route selection blocks in an active processor that still sends heartbeats. It resigns and is
  replaced, and the standby applies the changes. Until then the cards forward by the old routes.
seed: 1
topology_file: topologies/chassis.yaml
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: failpoint, target: subject/active, value: stall-selection, effect: takeover}
  - {expect: card.fib_epoch.counter == $epoch, target: subject, throughout: 15s}
  - {expect: card.fib_epoch.counter == $epoch + 1, target: subject, within: 15s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: neighbor.flap_count == 0, target: subject}
expect:
  held: [P4, Advertisements]
  # Changes take effect up to 25 s late, when the checker already takes their prefixes for unchanged.
  # Their probes count against P1 instead of Forwarding once the takeover has begun. No other probe may be lost or late.
  tolerated: [P1, P2, Forwarding]
  measurements:
    bfd_down_count: {max: 0}
    session_drop_count: {max: 0}
    stable_route_event_count: {max: 0}
    stable_lost_probe_count: {max: 0}
    stable_probe_failure_count: {max: 0}
    gap_after_takeover_count: {max: 0}
    unexplained_reset_count: {max: 0}
    expiry_count: {max: 0}
    reconnected_session_count: {max: 0, mode: nonstop-routing}
