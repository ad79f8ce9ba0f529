description: >-
  Route reflection of IPv4 and IPv6 continues through kills of a reflector, of a client, and of
  every router at once.
seed: 122
nonstop_routing: true
carrier:
  router_count: 5
  neighbor_count: 10
  card_count: 4
  policy: carrier
  workload: {ipv4_prefixes: 10000, ipv6_prefixes: 10000}
steps:
  - {churn: 2000, target: role=edge}
  - {fault: kill, target: core-0/active}
  - {wait: recovered}
  - {fault: withdraw, target: edge-0, value: 500}
  - {fault: kill, target: edge-0/active}
  - {wait: recovered}
  - {dump: converged}
  - {fault: withdraw, target: edge-1, value: 500}
  - {fault: kill, target: "*/active"}
  - {wait: recovered}
  - {expect: session.restart_count == 0}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
