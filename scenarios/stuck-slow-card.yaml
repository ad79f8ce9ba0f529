description: >-
  The fabric links of three cards carry 20 kB/s when the active processor is killed. The takeover
  does not wait for their tables, and the fourth card loses no route.
seed: 131
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 200000}
  routers:
    - name: edge
      card_count: 4
      neighbors: [{name: transit, count: 3, card: 3}]
steps:
  - {churn: 100}
  - {fault: slow-fabric, target: "edge/card-0,card-1,card-2", peer: processors, value: 20000}
  - {fault: kill, target: edge/active}
  - {expect: redundancy.recovery.in_progress == false, within: 15s}
  - {expect: card.ipv4_prefix_count > 190000, target: edge/card-3, throughout: 10s}
  - {expect: neighbor.flap_count == 0}
  - {fault: heal, target: edge}
  - {wait: recovered}
expect:
  held: [P3, BFD, Advertisements]
  measurements: {expiry_count: {max: 0}}
