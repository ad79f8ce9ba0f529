description: >-
  F1: routes are withdrawn and changed while both processors are dead. The withdrawals are never sent,
  so only the sweep at End-of-RIB removes those routes.
seed: 4
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 20000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 8}
steps:
  - {fault: stop, target: edge/standby}
  - {fault: stop, target: edge/active}
  - {fault: withdraw, target: edge, value: 2000}
  - {fault: burst, target: edge, value: 5000, for: 2s}
  - {sleep: 3s}
  - {dump: now}
  - {fault: heal, target: edge}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    recovered_change_count: {min: 2000}
