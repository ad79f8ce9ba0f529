description: >-
  A router that acknowledges commits before the standby holds them loses them in a takeover, which
  violates P4.
seed: 37
topology:
  grace_period: 4s
  workload: {ipv4_prefixes: 5000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 8}
config_writers: {count: 2}
steps:
  - {sleep: 500ms}
  - {fault: failpoint, target: edge/active, value: acknowledge-before-standby}
  - {sleep: 1s}
  - {fault: kill, target: edge/active}
  - {fault: heal, target: edge}
  - {wait: recovered}
  - {sleep: 1s}
expect:
  violated: [P4]
  held: [P1, P2, P3, BFD]
