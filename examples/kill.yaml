description: A kill of the middle router's active processor in mid-burst is hitless.
seed: 1
topology_file: chain.yaml
probes: {through: middle}
config_writers: {count: 2, target: middle}
steps:
  - {churn: 2000, target: west}
  - {sleep: 1s}
  - {save: redundancy.epoch.counter, target: middle, as: before}
  - {fault: kill, target: middle/active}
  - {wait: recovered}
  - {expect: redundancy.epoch.counter > $before, target: middle}
  - {expect: session.flap_count == 0}
expect:
  held: [P1, P2, P3, P4]
