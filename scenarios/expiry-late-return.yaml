description: >-
  The processors return 1.5 s before the grace period ends, and their slow neighbors cannot finish in
  time. The helpers keep what was announced again and withdraw the rest at the deadline.
seed: 45
topology_file: topologies/partial-chain.yaml
steps:
  - {fault: behavior, target: middle/peer, behavior: {routes_per_second: 400}}
  - {fault: stop, target: middle/standby}
  - {fault: stop, target: middle/active}
  - {sleep: 6500ms}
  - {fault: heal, target: middle, value: stop}
  - {expect: session.families.0.stale_count == 0, target: 'west,east/middle', within: 3500ms}
  - {expect: session.families.0.received_count > 1000, target: 'west,east/middle'}
  - {expect: session.flap_count == 0, target: 'west,east/middle'}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P5, BFD]
  measurements:
    expiry_withdrawal_seconds: {max: 2}
