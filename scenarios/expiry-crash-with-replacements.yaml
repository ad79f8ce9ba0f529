description: >-
  A helper removes or replaces a restarter's routes on its cards at the deadline, and crashes before it has told
  its neighbors. Within 2 s its successor withdraws only those without a replacement, whose source resends late.
seed: 49
nonstop_routing: false
topology_file: topologies/helper-with-backup.yaml
steps:
  - {fault: behavior, target: helper/backup-0, behavior: {reconnect_delay: 4s}}
  - {fault: restart-neighbor, target: helper/restarter-0, for: 13s}
  - {sleep: 7s}
  - {fault: failpoint, target: helper/active, value: stall-export}
  - {expect: card.ipv4_prefix_count < 7000, target: helper/cards, within: 2s}
  - {sleep: 200ms}
  - {expect: card.ipv4_prefix_count > 9000, target: observer/cards}
  - {fault: kill, target: helper/active}
  - {expect: card.ipv4_prefix_count < 7000, target: observer/cards, within: 1500ms}
  - {expect: card.ipv4_prefix_count > 3000, target: observer/cards, throughout: 4s}
  - {fault: heal, target: helper}
  - {wait: recovered}
expect:
  held: [P2, P3, P5, BFD]
