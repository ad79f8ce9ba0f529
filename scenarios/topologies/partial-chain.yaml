# Three routers in separate ASes. The feeds are partial, so most routes cross a link.
grace_period: 8s
workload: {ipv4_prefixes: 10000, single_homed_fraction: 0.3}
routers:
  - {name: west, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
  - {name: middle, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
  - {name: east, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
links:
  - between: [west, middle]
  - between: [middle, east]
