description: >-
  60 random faults of every kind, stuck processes and damaged files included, on a carrier fleet of
  4 routers.
seed: 134
carrier: {router_count: 4, neighbor_count: 8, grace_period: 30s, policy: carrier, workload: {ipv4_prefixes: 5000}}
config_writers: {count: 2, interval: 1s}
steps:
  - {repeat: 3, steps: [{fault: commit, target: "*"}]}
  - {churn: 50}
  - random: {count: 60, concurrency: 3, faults: ["*"]}
expect:
  held: [P1, P2, P3, P4]
  measurements: {bfd_down_count: {max: 0}, excused_entry_count: {max: 0}}
