description: >-
  A link between two sites is cut while the router at one end takes over, and an uplink while its
  edge router has no processor. No session between loopbacks is reset.
seed: 2
backbone:
  router_count: 20
  site_count: 4
  metric_seed: 2
  neighbor_count: 7
  card_count: 2
  grace_period: 20s
  workload: {ipv4_prefixes: 3000, ipv6_prefixes: 500, single_homed_fraction: 0.3}
probes: {flows: 32, through: 'site0-core-0,site2-edge-0'}
steps:
  - {churn: 300, target: site1-edge-0}
  - {sleep: 1s}
  - parallel:
      - {fault: kill, target: site0-core-0/active}
      - {fault: cut-link, target: site0-core-0/site1-core-0}
  - {wait: recovered}
  - {sleep: 3s}
  - {dump: converged}
  - {fault: heal, target: site0-core-0}
  - {dump: converged}
  - {fault: kill, target: site2-edge-0/processors, for: 2s}
  - {fault: cut-link, target: site2-edge-0/site2-core-1}
  - {sleep: 3s}
  - {wait: recovered}
  - {sleep: 3s}
  - {dump: converged}
  - {fault: heal, target: site2-edge-0}
expect:
  held: [P1, P2, P3, P4, BFD, Forwarding, Advertisements]
  measurements:
    total_lost_probe_count: {max: 0}
    reroute_ms: {max: 500}
    expiry_count: {max: 0}
    igp_change_count: {max: 0}
    max_link_reset_count: {max: 0}
