description: >-
  No commit and no planned switchover is accepted while the standby is dead or paused.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 20ms}
steps:
  - {churn: 1000, target: subject}
  - {fault: stop, target: subject/standby}
  - {fault: switchover, target: subject, error: standby is unreachable}
  - {save: redundancy.config_revision, as: revision, target: subject}
  - {expect: redundancy.config_revision == $revision, target: subject, throughout: 1500ms}
  - {fault: heal, target: subject}
  - {expect: redundancy.config_revision > $revision, target: subject, within: 5s}
  - {fault: pause, target: subject/standby}
  - {fault: switchover, target: subject, error: standby is unreachable}
  - {save: redundancy.config_revision, as: revision, target: subject}
  - {expect: redundancy.config_revision == $revision, target: subject, throughout: 1500ms}
  - {fault: heal, target: subject}
  - {expect: redundancy.config_revision > $revision, target: subject, within: 5s}
  - {fault: kill, target: subject/active}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P4]
  measurements: {excused_entry_count: {max: 0}, bfd_down_count: {max: 0}, withdrawn_route_count: {max: 0}}
