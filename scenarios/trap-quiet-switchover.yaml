description: >-
  A planned switchover, a pause and a kill in a quiet network. None sends a Cease, changes a FIB entry
  or a BFD discriminator, or causes an UPDATE behind a helper. A switchover without a standby is
  refused.
seed: 25
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 10000, single_homed_fraction: 0.3}
  routers:
    - {name: west, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
    - {name: middle, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
    - {name: east, neighbors: [{name: peer, count: 2, feed: {fraction: 0.3}}]}
  links:
    - between: [west, middle]
    - between: [middle, east]
config_writers: {count: 1, target: middle}
steps:
  - {save: card.fib_change_count, target: '*/cards', as: changes}
  - {save: bfd.local_discriminator, as: discriminators}
  - {save: neighbor.update_count, target: 'west,east', as: updates}
  - {fault: switchover, target: middle}
  - {wait: recovered}
  - {fault: pause, target: middle/active, for: 3s}
  - {sleep: 3500ms}
  - {wait: recovered}
  - {fault: stop, target: middle/active}
  - {wait: recovered}
  - {fault: switchover, target: middle, error: standby}
  - {fault: heal, target: middle}
  - {wait: recovered}
  - {expect: card.fib_change_count == $changes, target: '*/cards'}
  - {expect: bfd.local_discriminator == $discriminators}
  - {expect: neighbor.update_count == $updates, target: 'west,east'}
expect:
  held: [P1, P2, P3, P4, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
