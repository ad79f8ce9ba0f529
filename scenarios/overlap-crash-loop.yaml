description: >-
  The active processor is killed every second for longer than the grace period, and its slow neighbors
  never finish. No crash extends a deadline: the unconfirmed routes expire 8 s after the first one.
seed: 17
nonstop_routing: false
topology_file: topologies/partial-chain.yaml
steps:
  - {fault: behavior, target: middle/peer, behavior: {routes_per_second: 100}}
  - {save: card.ipv4_prefix_count, target: '*/cards', as: before}
  - parallel:
      - repeat: 11
        steps:
          - {wait: protected, target: middle, timeout: 3s}
          - {fault: kill, target: middle/active}
          - {sleep: 1s}
      - steps:
          - {expect: card.ipv4_prefix_count == $before, target: '*/cards', throughout: 7500ms}
          - {expect: card.ipv4_prefix_count < $before, target: '*/cards', within: 2500ms}
  - {fault: heal, target: middle}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P5, BFD]
