description: >-
  A router that installs no backup ports after a takeover violates P3, although every probe arrives.
seed: 45
topology:
  grace_period: 30s
  workload: {ipv4_prefixes: 5000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 8}
steps:
  - {fault: failpoint, target: edge/processors, value: omit-backup-port}
  - {fault: kill, target: edge/active}
  - {fault: withdraw, target: edge, value: 500}
  - {wait: recovered}
expect:
  violated: [P3]
  held: [P1, P2, P4, BFD, Advertisements]
  measurements:
    wrong_path_count: {max: 0}
