description: >-
  Each processor restarts with an old, an empty and a corrupt disk, and then has to take
  over.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 50ms}
steps:
  - {churn: 1000, target: subject}
  - {sleep: 500ms}
  - {fault: disk, value: old, target: subject/standby}
  - {wait: recovered}
  - {fault: disk, value: old, target: subject/active}
  - {wait: recovered}
  - {fault: disk, value: empty, target: subject/standby}
  - {wait: recovered}
  - {fault: disk, value: empty, target: subject/active}
  - {wait: recovered}
  - {fault: disk, value: corrupt, target: subject/standby}
  - {wait: recovered}
  - {fault: disk, value: corrupt, target: subject/active}
  - {wait: recovered}
  - {fault: kill, target: subject/active}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P4]
  measurements: {excused_entry_count: {max: 0}, bfd_down_count: {max: 0}, withdrawn_route_count: {max: 0}}
