description: >-
  overlap-second-crash with a standby that has tables. It resends at once, so the links are slow enough for the second
  crash to precede End-of-RIB at the helpers. The third epoch inherits the deadlines of the first crash.
seed: 16
nonstop_routing: false
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 10000, single_homed_fraction: 0.3}
  routers:
    - {name: west, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
    - {name: middle, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
    - {name: east, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
  links:
    - {between: [west, middle], bandwidth_mbps: 0.5}
    - {between: [middle, east], bandwidth_mbps: 0.5}
steps:
  - {fault: behavior, target: middle/peer, behavior: {routes_per_second: 600}}
  - {churn: 500}
  - {fault: kill, target: middle/active}
  - {sleep: 500ms}
  - {save: card.deadlines.0.deadline, target: middle/card-0, as: card_deadline}
  - {save: session.families.0.stale_deadline, target: west/middle, as: helper_deadline}
  - {wait: protected, target: middle, timeout: 3s}
  - {expect: redundancy.recovery.in_progress == true, target: middle}
  - {fault: kill, target: middle/active}
  - {sleep: 500ms}
  - {expect: card.deadlines.0.deadline <= $card_deadline + 0.1, target: middle/card-0}
  - {expect: redundancy.recovery.deadline <= $card_deadline + 0.1, target: middle}
  - {expect: session.families.0.stale_deadline <= $helper_deadline + 0.1, target: west/middle}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
