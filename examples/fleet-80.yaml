description: >-
  The schedule of fleet-400.yaml on one machine with 32 cores and 128 GiB: 80 routers at 1M prefixes, 48 kills during
  bursts, both reflectors of a pair at once, a missed deadline, and a switchover of every router.
seed: 400
carrier:
  router_count: 80
  full_edge_count: 4
  workload: {seed: 400, ipv4_prefixes: 1000000}
probes: {flows: 96, singles_per_second: 200, through: "role=core,role=full-edge"}
config_writers: {count: 1, target: role=full-edge, interval: 1s}
steps:
  - target: role=core,role=full-edge
    repeat: 4
    batch: 1
    steps: &kill-during-burst
      - {churn: 20000, target: $}
      - {sleep: 1s}
      - {fault: kill, target: $/active}
      - {wait: recovered}
      - {churn: 0, target: $}
  - {dump: converged}

  - {target: "core-0,core-1", steps: *kill-during-burst}

  - {fault: stop, target: edge-20/processors}
  - {sleep: 126s}
  - {dump: now, target: "edge-20,core-0,core-1"}
  - {fault: heal, target: edge-20}
  - {wait: quiet}

  - pick: 80
    batch: 25
    steps:
      - {fault: switchover, target: $}
      - {wait: recovered}
expect:
  held: [P1, P2, P3, P4, P5, BFD]
