description: >-
  Three routers in a cycle lose their active processors at the same time, while routes vanish. If they
  wait for each other's End-of-RIB, the deadline ends the wait, and no unchanged route is lost.
seed: 15
topology:
  grace_period: 10s
  workload: {ipv4_prefixes: 10000, single_homed_fraction: 0.3}
  routers:
    - {name: north, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
    - {name: east, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
    - {name: west, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
  links:
    - between: [north, east]
    - between: [east, west]
    - between: [west, north]
steps:
  - {fault: behavior, target: '*/peer', behavior: {routes_per_second: 2000}}
  - {churn: 500}
  - {fault: kill, target: '*/active'}
  - {fault: withdraw, target: '*', value: 100}
  - {wait: recovered, timeout: 13s}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
