description: >-
  A reflector loses power while an adjacent and a distant one take over, and starts again without a FIB. Then a second one
  has no processor for longer than the grace period. The other flows continue, and no route through
  either outlives its deadline.
seed: 4
backbone:
  router_count: 20
  site_count: 4
  metric_seed: 4
  neighbor_count: 7
  card_count: 2
  grace_period: 10s
  workload: {ipv4_prefixes: 3000, ipv6_prefixes: 500, single_homed_fraction: 0.3}
probes: {flows: 32, through: site2-core-0}
steps:
  - {churn: 300, target: site1-edge-0}
  - {sleep: 1s}
  - {fault: stop, target: site0-core-0/all}
  - {fault: kill, target: 'site1-core-0,site2-core-0/active'}
  - {sleep: 13s}
  - {dump: converged}
  - {fault: heal, target: site0-core-0}
  - {dump: converged}
  - {fault: stop, target: site3-core-0/processors}
  - {sleep: 19s}
  - {dump: converged}
  - {fault: heal, target: site3-core-0}
expect:
  held: [P1, P2, P3, P4, P5, BFD, Forwarding, Advertisements, IGP]
  measurements:
    total_lost_probe_count: {max: 0}
