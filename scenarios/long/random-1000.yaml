description: 1,000 random faults on a carrier fleet of 12 routers, under churn, probes and config writers.
seed: 1
carrier: {router_count: 12, neighbor_count: 8, grace_period: 30s, workload: {ipv4_prefixes: 5000}}
probes: {flows: 24}
config_writers: {count: 2, interval: 1s}
steps:
  - {churn: 50}
  - random: {count: 1000, concurrency: 3}
expect:
  held: [P1, P2, P3, P4]
  measurements: {bfd_down_count: {max: 0}, excused_entry_count: {max: 0}}
