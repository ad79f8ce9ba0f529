description: >-
  Twelve routers switch over together 60 times, each time as soon as they are protected. Every session continues,
  also those between two routers that both switch.
seed: 7
nonstop_routing: true
carrier:
  router_count: 12
  neighbor_count: 30
  card_count: 4
  workload: {seed: 400, ipv4_prefixes: 5000}
probes: {flows: 4, singles_per_second: 20}
steps:
  - {churn: 300, target: core-0}
  - repeat: 60
    batch: 12
    steps:
      - {wait: protected}
      - {fault: switchover, target: $}
      - {wait: recovered}
  - {expect: neighbor.flap_count == 0}
expect:
  held: [P1, P2, P3, P4, BFD]
  measurements: {reconnected_session_count: {max: 0}}
