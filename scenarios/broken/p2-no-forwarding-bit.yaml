description: >-
  A router that reconnects with F=0 makes its neighbors delete its routes, which violates P2.
seed: 35
nonstop_routing: false
topology:
  grace_period: 4s
  workload: {ipv4_prefixes: 5000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 8}
steps:
  - {fault: failpoint, target: edge/processors, value: discard-standby-tables}
  - {fault: failpoint, target: edge/processors, value: open-without-forwarding-state}
  - {fault: kill, target: edge/active}
  - {wait: recovered}
expect:
  violated: [P2]
  held: [P1, P3, P4, BFD]
