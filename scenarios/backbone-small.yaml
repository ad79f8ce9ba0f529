description: >-
  Two sites run IS-IS, with iBGP between loopbacks. A reflector takes over in a burst, which IS-IS
  does not notice. Then one of its links is cut during another takeover, which resets no session.
seed: 6
backbone:
  router_count: 6
  site_count: 2
  metric_seed: 4
  neighbor_count: 4
  card_count: 2
  grace_period: 20s
  workload: {ipv4_prefixes: 2000, ipv6_prefixes: 400, single_homed_fraction: 0.3}
probes: {flows: 12, through: site0-core-0}
steps:
  - {churn: 300, target: role=edge}
  - {sleep: 1s}
  - {fault: kill, target: site0-core-0/active}
  - {wait: recovered}
  - {dump: converged}
  - parallel:
      - {fault: kill, target: site0-core-0/active}
      - {fault: cut-link, target: site0-core-0/site1-core-0}
  - {wait: recovered}
  - {sleep: 2s}
  - {dump: converged}
  - {fault: heal, target: site0-core-0}
expect:
  held: [P1, P2, P3, P4, BFD, Forwarding, Advertisements, IGP]
  measurements:
    expiry_count: {max: 0}
    max_link_reset_count: {max: 0}
    reconnected_session_count: {max: 0, mode: nonstop-routing}
