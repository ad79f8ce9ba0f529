description: >-
  A router that is ready for nonstop routing and still restarts its sessions violates P2, although
  graceful restart saves every route.
seed: 47
nonstop_routing: true
topology:
  grace_period: 30s
  workload: {ipv4_prefixes: 5000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 8}
steps:
  - {fault: failpoint, target: edge/processors, value: restart-protected-sessions}
  - {sleep: 200ms}
  - {wait: protected}
  - {fault: kill, target: edge/active}
  - {wait: recovered}
expect:
  violated: [P2]
  held: [P1, P3, P4, BFD, Advertisements]
  measurements:
    reconnected_session_count: {min: 8}
    withdrawn_route_count: {max: 0}
