description: >-
  Two adjacent routers lose their active processors, first at the same time and then one during the
  other's recovery. Both cases are hitless.
seed: 13
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 10000, single_homed_fraction: 0.3}
  routers:
    - {name: west, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
    - {name: left, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
    - {name: right, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
    - {name: east, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
  links:
    - between: [west, left]
    - between: [left, right]
    - between: [right, east]
steps:
  - {fault: behavior, target: '*/peer', behavior: {routes_per_second: 2000}}
  - {churn: 500}
  - {fault: kill, target: 'left,right/active'}
  - {wait: recovered}
  - {dump: converged}
  - {fault: kill, target: left/active}
  - {sleep: 500ms}
  - {expect: redundancy.recovery.in_progress == true, target: left, mode: graceful-restart}
  - {fault: kill, target: right/active}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
