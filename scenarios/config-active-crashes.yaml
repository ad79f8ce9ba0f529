description: >-
  The active processor crashes at each step of a commit, under concurrent writers that
  retry.
seed: 1
topology_file: topologies/chassis.yaml
config_writers: {count: 3, target: subject, interval: 20ms}
steps:
  - {churn: 1000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: failpoint, value: commit-before-store, target: subject/active}
  - {expect: card.epoch.counter == $epoch + 1, target: subject, within: 5s}
  - {wait: recovered}
  - {fault: failpoint, value: commit-after-store, target: subject/active}
  - {expect: card.epoch.counter == $epoch + 2, target: subject, within: 5s}
  - {wait: recovered}
  - {fault: failpoint, value: commit-after-standby, target: subject/active}
  - {expect: card.epoch.counter == $epoch + 3, target: subject, within: 5s}
  - {wait: recovered}
  - {fault: failpoint, value: vote-before-store, target: subject/active}
  - {expect: card.epoch.counter == $epoch + 4, target: subject, within: 5s}
  - {wait: recovered}
  - {fault: failpoint, value: vote-after-store, target: subject/active}
  - {expect: card.epoch.counter == $epoch + 5, target: subject, within: 5s}
  - {wait: recovered}
  - {fault: failpoint, value: commit-after-publish, target: subject/active}
  - {expect: card.epoch.counter == $epoch + 6, target: subject, within: 5s}
  - {wait: recovered}
  - {fault: failpoint, value: commit-before-acknowledge, target: subject/active}
  - {expect: card.epoch.counter == $epoch + 7, target: subject, within: 5s}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P4]
  measurements: {excused_entry_count: {max: 0}, bfd_down_count: {max: 0}, withdrawn_route_count: {max: 0}}
