description: >-
  The helper switches over while it holds the stale routes of a dead router. Its new processor
  withdraws them at the original deadline of 8 s, and not before.
seed: 20
topology_file: topologies/partial-chain.yaml
steps:
  - {fault: stop, target: east/standby}
  - {fault: stop, target: east/active}
  - {sleep: 4s}
  - {save: session.families.0.stale_deadline, target: middle/east, as: deadline}
  - {save: card.ipv4_prefix_count, target: 'west,middle/cards', as: before}
  - {fault: kill, target: middle/active}
  - {expect: session.state == Restarting, target: middle/east, within: 1s}
  - {expect: session.families.0.stale_deadline <= $deadline + 0.1, target: middle/east}
  - {expect: card.ipv4_prefix_count == $before, target: 'west,middle/cards', throughout: 3s}
  - {expect: card.ipv4_prefix_count < $before, target: 'west,middle/cards', within: 3s}
  - {sleep: 5200ms}
  - {dump: now}
  - {fault: heal, target: east}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P5, BFD]
  measurements:
    expiry_withdrawal_seconds: {max: 2}
