description: A card signals BFD Down while it is cut off from the cards or the processors, and not for a cut to one card.
seed: 36
topology:
  workload: {ipv4_prefixes: 5000}
  routers:
    - name: edge
      neighbors:
        - {name: transit, count: 8}
probes: {flows: 64}
steps:
  - {churn: 500}
  - {fault: cut-fabric, target: edge/card-3, peer: card-4}
  - {expect: bfd.state == Up, throughout: 5s}
  - {fault: heal, target: edge}
  - {fault: cut-fabric, target: edge/card-3, peer: cards}
  - {expect: bfd.state == Down, target: edge/transit-3, within: 2s}
  - {expect: card.reason ~ other cards, target: edge/card-3}
  - {fault: heal, target: edge}
  - {expect: bfd.state == Up, within: 5s}
  - {wait: recovered}
  - {fault: cut-fabric, target: edge/card-3, peer: processors}
  - {expect: bfd.state == Down, target: edge/transit-3, within: 5s}
  - {expect: card.reason ~ processor, target: edge/card-3}
  - {fault: heal, target: edge}
  - {expect: bfd.state == Up, within: 5s}
  - {wait: recovered}
  - {expect: bfd.down_count == 2, target: edge/transit-3}
  - {expect: bfd.down_count == 0, target: "edge/transit-[^3]"}
expect:
  held: [BFD]
  measurements: {bfd_down_count: {max: 0}}
