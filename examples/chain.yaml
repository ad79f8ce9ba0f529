# Three routers in three ASes. Probes between the two ends cross all of them.
name: chain
workload: {ipv4_prefixes: 10000, ipv6_prefixes: 2000}
routers:
  - name: west
    neighbors: [{name: transit, count: 2}, {name: peer, count: 2, feed: {fraction: 0.1}}]
  - name: middle
    routes: [{prefix: 192.0.2.0/24, originate: true}]
  - name: east
    neighbors: [{name: customer, count: 4, feed: {fraction: 0.05}}]
links:
  - between: [west, middle]
  - between: [middle, east]
