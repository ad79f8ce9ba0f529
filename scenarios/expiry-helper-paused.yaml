description: >-
  The active processor of a helper is paused 0.2 s before the deadline of a dead router. Its successor
  withdraws the stale routes within 2 s of that deadline, of which the lease takes 0.8 s.
seed: 48
silence_timeout: 1s
topology_file: topologies/partial-chain.yaml
steps:
  - {save: card.ipv4_prefix_count, target: 'west,middle/cards', as: before}
  - {fault: stop, target: east/processors}
  - {sleep: 7800ms}
  - {fault: pause, target: middle/active}
  - {expect: card.ipv4_prefix_count < $before, target: 'west,middle/cards', within: 2200ms}
  - {fault: heal, target: middle}
  - {sleep: 5200ms}
  - {dump: now}
  - {fault: heal, target: east}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P5, BFD]
