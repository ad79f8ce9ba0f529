description: >-
  F2: two neighbors need 8 s for their tables. They delay only their own prefixes, and the router goes
  on programming changes.
seed: 8
nonstop_routing: false
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 20000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 6}
        - {name: slow, count: 2}
steps:
  - {fault: behavior, target: edge/slow, behavior: {routes_per_second: 2500}}
  - {fault: kill, target: edge/active}
  - {expect: redundancy.recovery.owed.length == 2, within: 3s}
  - {expect: neighbor.stale_count < 10000, target: edge/transit, within: 1s}
  - {save: card.fib_change_count, target: edge/cards, as: before}
  - {fault: withdraw, target: edge, value: 1000}
  - {expect: card.fib_change_count >= $before + 500, target: edge/cards, within: 1s}
  - {churn: 2000, target: edge}
  - {dump: now}
  - {expect: redundancy.recovery.in_progress == true}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    recovered_change_count: {min: 100}
