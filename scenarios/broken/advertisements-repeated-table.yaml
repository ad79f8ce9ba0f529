description: A router that sends its table five more times after a takeover violates Advertisements.
seed: 46
topology:
  grace_period: 30s
  workload: {ipv4_prefixes: 5000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 8}
steps:
  - {fault: failpoint, target: edge/processors, value: repeat-table-transfer}
  - {wait: protected}
  - {fault: kill, target: edge/active}
  - {sleep: 2s}
expect:
  violated: [Advertisements]
  held: [P1, P2, P3, P4, BFD]
  measurements:
    duplicate_update_count: {min: 5000}
    wrong_route_count: {max: 0}
