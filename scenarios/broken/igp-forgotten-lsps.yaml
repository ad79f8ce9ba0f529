description: >-
  A successor that ignores the cards' copy of the IS-IS database originates a new LSP, which violates IGP.
seed: 46
topology:
  grace_period: 30s
  workload: {ipv4_prefixes: 1000}
  routers:
    - {name: west, as: 64500, card_count: 2, neighbors: [{name: transit}]}
    - {name: east, as: 64500, card_count: 2, neighbors: [{name: customer, feed: {empty: true}}]}
  links:
    - {between: [west, east], metric: 10}
  sessions:
    - {between: [west, east]}
probes: {flows: 4}
steps:
  - {dump: converged}
  - {fault: failpoint, target: west/processors, value: forget-lsps}
  - {fault: kill, target: west/active}
  - {wait: recovered}
expect:
  violated: [IGP]
  held: [P4, BFD]
