description: >-
  A router that never expires the stale routes of a neighbor violates P5.
seed: 38
topology:
  grace_period: 4s
  workload: {ipv4_prefixes: 5000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 8}
steps:
  - {fault: failpoint, target: 'edge/processors,cards', value: keep-stale-routes}
  - {fault: behavior, target: edge/transit-0, behavior: {never_reconnect: true}}
  - {fault: restart-neighbor, target: edge/transit-0}
  - {sleep: 9500ms}
  - {dump: now}
expect:
  violated: [P5]
  held: [BFD]
