description: >-
  The same file is damaged on both processors. They restart with the current config: only a rollback
  target is lost.
seed: 133
topology_file: topologies/chassis.yaml
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {repeat: 4, steps: [{fault: commit, target: subject}]}
  - {fault: damage-file, value: missing, file: obsolete-config, target: subject/processors}
  - &restart
    steps:
      - {fault: commit, target: subject}
      - {fault: kill, target: subject/processors}
      - {wait: recovered, timeout: 15s}
  - {fault: damage-file, value: flipped, file: obsolete-config, target: subject/processors}
  - *restart
  - {fault: disk, value: truncated, file: obsolete-config, target: subject/processors}
  - *restart
  - {fault: disk, value: flipped, file: vote, target: subject/processors}
  - *restart
  - {fault: disk, value: missing, file: switchovers, target: subject/processors}
  - *restart
expect:
  held: [P1, P2, P3, P4]
  measurements: {withdrawn_route_count: {max: 0}}
