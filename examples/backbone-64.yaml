description: >-
  An IS-IS backbone of 64 routers in four sites at 1M prefixes, with a carrier's policy, on one machine with 32 cores and
  128 GiB: kills during bursts, both reflectors of a site at once, silent processors, link cuts, dead cards, a router's
  power loss, a missed deadline, and a switchover of every router.
seed: 64
backbone:
  router_count: 64
  site_count: 4
  full_edge_count: 4
  policy: carrier
  metric_seed: 64
  workload: {seed: 64, ipv4_prefixes: 1000000, markers: true}
probes: {flows: 48, singles_per_second: 100, through: "role=core,role=full-edge"}
config_writers: {count: 1, target: role=full-edge, interval: 1s}
steps:
  - target: role=core,role=full-edge
    batch: 1
    steps: &kill-during-burst
      - {churn: 20000, target: $}
      - {sleep: 1s}
      - {fault: kill, target: $/active}
      - {wait: recovered}
      - {churn: 0, target: $}
  - {dump: converged}

  - {target: "site0-core-0,site0-core-1", steps: *kill-during-burst}

  - target: role=core,role=full-edge
    pick: 4
    batch: 1
    steps:
      - {churn: 20000, target: $}
      - {sleep: 1s}
      - {fault: pause, target: $/active, for: 5s}
      - {sleep: 6s}
      - {wait: recovered}
      - {churn: 0, target: $}
  - {dump: converged}

  - parallel:
      - {fault: kill, target: site0-core-0/active}
      - {fault: cut-link, target: site0-core-0/site1-core-0, for: 10s}
  - {fault: cut-link, target: site1-edge-1/site1-core-1, for: 10s}
  - {sleep: 11s}
  - {wait: recovered}

  - {fault: kill, target: site1-core-1/card-0, for: 20s}
  - {sleep: 21s}
  - {dump: converged}

  - {fault: stop, target: site1-core-0/all}
  - {sleep: 15s}
  - {dump: converged}
  - {fault: heal, target: site1-core-0}
  - {wait: quiet}

  - {fault: stop, target: site0-edge-2/processors}
  - {sleep: 129s}
  - {dump: now, target: "site0-edge-2,site0-core-0,site0-core-1"}
  - {fault: heal, target: site0-edge-2}
  - {wait: quiet}

  - pick: 64
    batch: 16
    steps:
      - {fault: switchover, target: $}
      - {wait: recovered}
expect:
  held: [P1, P2, P3, P4, P5, BFD, IGP]
  measurements:
    observed_recovery_seconds: {max: 0.25, mode: nonstop-routing}
    unobserved_takeover_count: {max: 0}
