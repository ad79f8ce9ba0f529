description: >-
  One file of a processor is missing, truncated or has a flipped bit, found at a restart or while it
  runs. That processor then takes over with every acknowledged commit.
seed: 132
topology_file: topologies/chassis.yaml
config_writers: {count: 2, target: subject, interval: 500ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: disk, value: missing, file: config, target: subject/standby}
  - &takeover {steps: [{wait: recovered}, {fault: kill, target: subject/active}, {wait: recovered}]}
  - {fault: disk, value: truncated, file: snapshot, target: subject/standby}
  - *takeover
  - {fault: disk, value: flipped, file: vote, target: subject/standby}
  - *takeover
  - {fault: disk, value: truncated, file: switchovers, target: subject/active}
  - *takeover
  - {fault: damage-file, value: flipped, file: config, target: subject/standby}
  - *takeover
  - {fault: damage-file, value: missing, file: obsolete-config, target: subject/active}
  - {fault: disk, value: empty, target: subject/standby}
  - *takeover
expect:
  held: [P1, P2, P3, P4]
  measurements: {withdrawn_route_count: {max: 0}}
