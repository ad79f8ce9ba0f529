description: >-
  Three routers in a chain lose their active processors at the same time.
seed: 14
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 10000, single_homed_fraction: 0.3}
  routers:
    - {name: west, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
    - {name: left, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
    - {name: middle, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
    - {name: right, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
    - {name: east, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
  links:
    - between: [west, left]
    - between: [left, middle]
    - between: [middle, right]
    - between: [right, east]
steps:
  - {fault: behavior, target: '*/peer', behavior: {routes_per_second: 2000}}
  - {churn: 500}
  - {fault: kill, target: 'left,middle,right/active'}
  - {fault: withdraw, target: '*', value: 100}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
