description: >-
  A helper has no processor from 1 s before the deadline of a dead router until its cards have removed
  the stale routes. Its new processor withdraws them at once, although it cannot read them back.
seed: 47
topology_file: topologies/partial-chain.yaml
steps:
  - {save: card.ipv4_prefix_count, target: 'west,middle/cards', as: before}
  - {fault: stop, target: east/processors}
  - {sleep: 7s}
  - {fault: pause, target: middle/standby}
  - {fault: stop, target: middle/active}
  - {expect: card.ipv4_prefix_count < $before, target: middle/cards, within: 2s}
  - {fault: heal, target: middle}
  - {expect: card.ipv4_prefix_count < $before, target: west/cards, within: 1500ms}
  - {sleep: 5200ms}
  - {dump: now}
  - {fault: heal, target: east}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P5, BFD]
