description: Random faults of processes, links and sessions in a backbone of three sites, during a burst.
seed: 7
backbone:
  router_count: 9
  site_count: 3
  metric_seed: 7
  neighbor_count: 5
  card_count: 3
  grace_period: 20s
  workload: {ipv4_prefixes: 2000, ipv6_prefixes: 400, single_homed_fraction: 0.3}
probes: {flows: 18}
config_writers: {count: 1, target: role=core, interval: 500ms}
steps:
  - {churn: 100, target: role=edge}
  - random: {count: 40, concurrency: 2, rounds_per_dump: 4}
expect:
  held: [P1, P2, P3, P4, BFD, Forwarding, Advertisements, IGP]
