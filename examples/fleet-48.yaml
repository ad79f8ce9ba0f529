description: 48 routers at 1M prefixes on one machine with 32 cores and 128 GiB, with kills during bursts.
seed: 48
carrier:
  router_count: 48
  full_edge_count: 4
  workload: {seed: 48, ipv4_prefixes: 1000000}
probes: {flows: 200, singles_per_second: 200, through: "role=core,role=full-edge"}
steps:
  - target: role=core,role=full-edge
    pick: 8
    batch: 1
    steps:
      - {churn: 20000, target: $}
      - {sleep: 2s}
      - {fault: kill, target: $/active}
      - {wait: recovered}
      - {churn: 0, target: $}
      - {wait: quiet}
expect:
  held: [P1, P2, P3, BFD]
