description: >-
  A helper crashes 0.5 s after it has advertised the replacements of a restarter's expired routes. Its
  successor withdraws none of them, although their source resends late.
seed: 50
nonstop_routing: false
topology_file: topologies/helper-with-backup.yaml
steps:
  - {fault: behavior, target: helper/backup-0, behavior: {reconnect_delay: 4s}}
  - {fault: restart-neighbor, target: helper/restarter-0, for: 13s}
  - {expect: card.ipv4_prefix_count < 7000, target: observer/cards, within: 10s}
  - {sleep: 500ms}
  - {fault: kill, target: helper/active}
  - {expect: card.ipv4_prefix_count > 3000, target: observer/cards, throughout: 6s}
  - {fault: heal, target: helper}
  - {wait: recovered}
expect:
  held: [P2, P3, P5, BFD]
