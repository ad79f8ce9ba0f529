description: >-
  What one processor crash costs a fleet without graceful restart: 160 routers at 1M prefixes on 16 machines.
  Set graceful_restart to true, and remove the expectation, for the same crash with it.
seed: 160
carrier:
  router_count: 160
  machine_count: 16
  full_edge_count: 8
  machine_link_mbps: 20
  graceful_restart: false
  workload: {seed: 160, ipv4_prefixes: 1000000}
probes: {flows: 2, singles_per_second: 20, through: edge-0}
steps:
  - {sleep: 2s}
  - {fault: kill, target: edge-0/active}
  - {wait: quiet}
expect:
  violated: [P1, P2]
