description: >-
  Both processors of the middle router stay dead. Everything forwards for the whole grace period of 8
  s. Then its cards flush with no processor running, and an eBGP and an iBGP helper withdraw its
  routes within 2 s.
seed: 18
topology_file: topologies/ebgp-and-ibgp-helpers.yaml
steps:
  - {save: card.ipv4_prefix_count, target: '*/cards', as: before}
  - {fault: stop, target: middle/standby}
  - {fault: stop, target: middle/active}
  - {expect: card.ipv4_prefix_count == $before, target: '*/cards', throughout: 7s}
  - {dump: now}
  - {expect: card.ipv4_prefix_count == 0, target: middle/cards, within: 3s}
  - {sleep: 5200ms}
  - {dump: now}
  - {fault: heal, target: middle}
  - {wait: recovered}
  - {expect: redundancy.recovery.graceful == false, target: middle}
expect:
  held: [P1, P2, P3, P5, BFD]
  measurements:
    expiry_withdrawal_seconds: {max: 2}
    refusal_count: {min: 1}
