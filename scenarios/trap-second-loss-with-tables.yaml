description: >-
  trap-second-loss with a standby that has tables. It resends at once, so the neighbors read slowly enough for the second
  crash to precede End-of-RIB. They delete the routes that were not refreshed, and get them back.
seed: 44
nonstop_routing: false
topology_file: topologies/partial-chain.yaml
steps:
  - {fault: behavior, target: middle/peer, behavior: {no_notification_bit: true, routes_per_second: 2000, read_bytes_per_second: 60000}}
  - {fault: kill, target: middle/active}
  - {sleep: 500ms}
  - {wait: protected, target: middle, timeout: 1s}
  - {fault: kill, target: middle/active}
  - {wait: recovered}
  - {expect: neighbor.swept_count > 0, target: middle/peer}
  - {expect: neighbor.swept_count == 0, target: 'west,east/peer'}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    excused_entry_count: {max: 0}
