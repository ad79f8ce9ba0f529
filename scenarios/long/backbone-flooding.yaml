description: >-
  Core routers take over while LSPs flood, because a link flaps and metrics change elsewhere. They
  miss no LSP, and their own do not change.
seed: 3
backbone:
  router_count: 20
  site_count: 4
  metric_seed: 3
  neighbor_count: 7
  card_count: 2
  grace_period: 20s
  workload: {ipv4_prefixes: 3000, ipv6_prefixes: 500, single_homed_fraction: 0.3}
probes: {flows: 32, through: 'site0-core-0,site3-core-1'}
steps:
  - {churn: 300, target: site1-edge-0}
  - {fault: flap-link, target: site2-edge-0/site2-core-0, value: 250ms-350ms, every: 700ms, for: 4s}
  - parallel:
      - repeat: 8
        steps:
          - {fault: commit, target: site2-edge-1, config: {sessions: [{ports: site2-core-0, metric: 130}]}}
          - {fault: commit, target: site2-edge-1, config: {sessions: [{ports: site2-core-0, metric: 150}]}}
      - steps:
          - {sleep: 200ms}
          - {fault: kill, target: 'site0-core-0,site3-core-1/active'}
  - {wait: recovered}
  - {dump: converged}
  - parallel:
      - {fault: commit, target: site1-core-0, config: {overload: true}}
      - {fault: kill, target: site0-core-0/active}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P4, BFD, Forwarding, Advertisements, IGP]
  measurements:
    total_lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    igp_takeover_count: {min: 3}
    max_link_reset_count: {max: 0}
