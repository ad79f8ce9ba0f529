description: >-
  F1: the active processor is killed when only half of the cards have its last FIB batches.
seed: 3
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 20000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 8}
steps:
  - {churn: 20000, target: edge}
  - {sleep: 1s}
  - {fault: failpoint, target: edge/active, value: program-half-of-cards}
  - {sleep: 200ms}
  - {churn: 0, target: edge}
  - {sleep: 100ms}
  - {save: card.fib_sequence, target: edge/card-0, as: behind}
  - {expect: card.fib_sequence > $behind + 1, target: edge/card-7}
  - {fault: kill, target: edge/active}
  - {fault: heal, target: edge}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
