description: >-
  A neighbor restarts just before, and then just after, the router's own crash, while routes vanish.
seed: 42
topology_file: topologies/partial-chain.yaml
steps:
  - {fault: behavior, target: middle/peer, behavior: {routes_per_second: 3000}}
  - {churn: 1000}
  - {fault: restart-neighbor, target: middle/peer-0, for: 1s}
  - {fault: withdraw, target: middle, value: 300}
  - {fault: kill, target: middle/active}
  - {sleep: 1s}
  - {wait: recovered}
  - {dump: converged}
  - {fault: kill, target: middle/active}
  - {sleep: 700ms}
  - {fault: restart-neighbor, target: middle/peer-0, for: 500ms}
  - {fault: withdraw, target: middle, value: 300}
  - {sleep: 500ms}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    excused_entry_count: {max: 0}
