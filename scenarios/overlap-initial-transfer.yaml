description: >-
  The processor is killed while a neighbor sends its first table after a reset, and together with the
  card of another neighbor. Only that card's neighbor loses its routes.
seed: 43
topology_file: topologies/partial-chain.yaml
steps:
  - {fault: behavior, target: middle/peer-0, behavior: {routes_per_second: 1500}}
  - {churn: 1000}
  - {fault: reset-neighbor, target: middle/peer-0, value: hard}
  - {expect: neighbor.session_count == 2, target: middle/peer-0, within: 10s}
  - {sleep: 500ms}
  - {fault: kill, target: 'middle/active,card-1'}
  - {fault: withdraw, target: middle, value: 300}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    excused_entry_count: {max: 0}
