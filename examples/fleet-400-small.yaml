description: 400 routers with small tables and 6 sessions each, on one machine with 32 cores.
seed: 400
carrier:
  router_count: 400
  neighbor_count: 6
  workload: {seed: 400, ipv4_prefixes: 2000}
probes: {through: "core-0,edge-0"}
steps:
  - target: core-0,edge-0
    batch: 1
    steps:
      - {sleep: 5s}
      - {fault: kill, target: $/active}
      - {fault: withdraw, target: edge-0, value: 20}
      - {wait: recovered}
expect:
  held: [P1, P2, P3, BFD]
