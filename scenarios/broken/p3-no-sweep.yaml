description: >-
  A router that does not sweep at the end of recovery keeps the routes that were withdrawn during the
  outage, which violates P3.
seed: 36
nonstop_routing: false
topology:
  grace_period: 30s
  workload: {ipv4_prefixes: 5000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 8}
steps:
  - {fault: failpoint, target: edge/processors, value: discard-standby-tables}
  - {fault: failpoint, target: edge/processors, value: skip-recovery-sweep}
  - {fault: behavior, target: edge/transit, behavior: {reconnect_delay: 500ms}}
  - {fault: kill, target: edge/active}
  - {fault: withdraw, target: edge, value: 500}
  - {sleep: 7s}
  - {dump: now}
  - {fault: heal, target: edge}
  - {fault: kill, target: edge/active}
  - {wait: recovered}
expect:
  violated: [P3]
  held: [P1, P4, BFD]
