description: >-
  IPv4 and IPv6 through a takeover, with probes of both families across three routers and with
  neighbors that have one family each.
seed: 30
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 10000, ipv6_prefixes: 5000, single_homed_fraction: 0.3}
  routers:
    - {name: west, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
    - name: middle
      neighbors:
        - {name: peer, feed: {fraction: 0.3}, behavior: {routes_per_second: 3000}}
        - {name: ipv4, feed: {fraction: 0.3}, families: [ipv4]}
        - {name: ipv6, feed: {fraction: 0.3}, families: [ipv6]}
    - {name: east, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
  links:
    - between: [west, middle]
    - between: [middle, east]
probes: {flows: 32, singles_per_second: 200}
steps:
  - {churn: 1000}
  - {fault: kill, target: middle/active}
  - {fault: withdraw, target: middle, value: 500}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    recovered_change_count: {min: 100, mode: graceful-restart}
    reconnected_session_count: {max: 0, mode: nonstop-routing}
