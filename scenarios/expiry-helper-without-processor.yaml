description: >-
  A helper loses both of its processors while it holds the stale routes of a dead router. Its cards
  remove them at the original deadline, and keep all other routes.
seed: 46
topology_file: topologies/partial-chain.yaml
steps:
  - {save: card.ipv4_prefix_count, target: middle/cards, as: before}
  - {fault: stop, target: east/processors}
  - {sleep: 6s}
  - {fault: stop, target: middle/processors}
  - {expect: card.ipv4_prefix_count == $before, target: middle/cards, throughout: 1s}
  - {expect: card.ipv4_prefix_count < $before, target: middle/cards, within: 3s}
  - {expect: card.ipv4_prefix_count > 5000, target: middle/cards}
  - {fault: heal, target: middle}
  - {wait: recovered}
  # P3 and P5 judge only a dump that is 5 s after the deadline.
  - {sleep: 5s}
expect:
  held: [P1, P2, P3, P5, BFD]
