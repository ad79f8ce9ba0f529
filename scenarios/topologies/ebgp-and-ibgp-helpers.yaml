# The router "middle" has the eBGP helper "west" and the iBGP helper "east".
grace_period: 8s
workload: {ipv4_prefixes: 10000, single_homed_fraction: 0.3}
routers:
  - {name: west, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
  - {name: middle, as: 64500, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
  - {name: east, as: 64500, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
links:
  - between: [west, middle]
  - between: [middle, east]
