description: >-
  A card that anchors sessions between loopbacks dies: at a reflector, and then at an edge router together with
  its active processor. Then one stays dead for longer than the grace period. The sessions move, and the other routers keep their routes.
seed: 5
backbone:
  router_count: 20
  site_count: 4
  metric_seed: 5
  neighbor_count: 7
  card_count: 3
  grace_period: 20s
  workload: {ipv4_prefixes: 3000, ipv6_prefixes: 500, single_homed_fraction: 0.3}
probes: {flows: 32, through: 'site0-core-0,site1-edge-0'}
steps:
  - {churn: 300, target: site2-edge-0}
  - {sleep: 1s}
  - {fault: kill, target: site0-core-0/card-0, for: 3s}
  - {sleep: 3s}
  - {dump: converged}
  - {fault: kill, target: 'site1-edge-0/card-0,active'}
  - {fault: kill, target: site0-core-0/active}
  - {wait: recovered}
  - {dump: converged}
  - {fault: stop, target: site2-core-0/card-1}
  - {fault: stop, target: site3-edge-0/card-0}
  - {sleep: 3s}
  - {fault: kill, target: site2-core-0/active}
  - {sleep: 22s}
  - {dump: converged}
  - {fault: heal, target: 'site2-core-0,site3-edge-0'}
expect:
  held: [P1, P2, P3, P4, BFD, Forwarding, Advertisements]
  measurements:
    total_lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    igp_change_count: {max: 0}
