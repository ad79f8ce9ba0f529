description: >-
  Both processors of the middle router exit on SIGTERM. They send no Cease and delete no FIB entry, so
  everything forwards for the whole grace period of 8 s, and expires after it as it does after SIGKILL.
seed: 61
topology_file: topologies/ebgp-and-ibgp-helpers.yaml
steps:
  - {save: card.ipv4_prefix_count, target: '*/cards', as: before}
  - {fault: terminate, target: middle/standby}
  - {fault: terminate, target: middle/active}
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
