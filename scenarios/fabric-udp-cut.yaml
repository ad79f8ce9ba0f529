description: >-
  Packets between two cards are dropped while their heartbeats arrive, so they take a detour. A card
  whose packets reach no other card signals BFD Down.
seed: 141
topology:
  workload: {ipv4_prefixes: 5000}
  routers:
    - {name: edge, card_count: 4, neighbors: [{name: transit, count: 8}]}
probes: {flows: 64}
steps:
  - {fault: cut-fabric, target: edge/card-2, peer: card-3, value: udp}
  - {expect: card.unreachable_cards.length == 1, target: edge/card-2, within: 1500ms}
  - {sleep: 1s}
  - {expect: card.drop_counts.fabric_unanswered > 0, any: true}
  - {save: card.drop_counts.fabric_unanswered, as: lost}
  - {expect: bfd.state == Up, throughout: 4s}
  - {expect: card.drop_counts.fabric_unanswered == $lost}
  - {expect: card.drop_counts.port_down == 0}
  - {fault: heal, target: edge}
  - {expect: card.unreachable_cards.length == 0, within: 1s}
  - {fault: cut-fabric, target: edge/card-3, peer: cards, value: udp}
  - {expect: card.reason ~ answers its packets, target: edge/card-3, within: 6s}
  - {expect: bfd.down_count == 0, target: "edge/transit-[^37]"}
  - {fault: heal, target: edge}
  - {expect: bfd.state == Up, within: 5s}
  - {wait: recovered}
expect:
  held: [BFD, Forwarding]
