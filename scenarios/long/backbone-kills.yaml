description: >-
  Processors of a backbone die during a burst: a reflector's, an edge router's, both of one
  reflector, and then the active one of every core router. IS-IS does not notice.
seed: 1
backbone:
  router_count: 20
  site_count: 4
  metric_seed: 1
  neighbor_count: 7
  card_count: 2
  grace_period: 20s
  workload: {ipv4_prefixes: 3000, ipv6_prefixes: 500, single_homed_fraction: 0.3}
probes: {flows: 32, through: 'site0-core-0,site1-edge-0'}
config_writers: {count: 1, target: site0-core-0}
steps:
  - {churn: 300, target: 'site1-edge-0,site2-edge-1'}
  - {sleep: 1s}
  - {fault: kill, target: site0-core-0/active}
  - {wait: recovered}
  - {fault: kill, target: site1-edge-0/active}
  - {wait: recovered}
  - {dump: converged}
  - {fault: kill, target: site2-core-1/processors}
  - {wait: recovered}
  - {target: role=core, batch: 2, steps: [{fault: kill, target: $/active}, {wait: recovered}]}
expect:
  held: [P1, P2, P3, P4, BFD, Forwarding, Advertisements, IGP]
  measurements:
    total_lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    igp_takeover_count: {min: 11}
    max_link_reset_count: {max: 0}
