description: 1,000 random faults on 12 routers, six at a time, under churn and config commits.
seed: 1
carrier:
  router_count: 12
  neighbor_count: 8
  grace_period: 20s
  workload: {seed: 1, ipv4_prefixes: 4000, ipv6_prefixes: 1000}
config_writers: {count: 2, interval: 500ms}
steps:
  - {churn: 50, target: role=edge}
  - random: {count: 1000, concurrency: 6}
expect:
  held: [P1, P2, P3, P4]
  measurements: {bfd_down_count: {max: 0}, excused_entry_count: {max: 0}}
