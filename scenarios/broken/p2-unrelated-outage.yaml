description: >-
  A router that sends no End-of-RIB lets the grace period of its neighbors end. That violates P2 even
  while another router, on which it does not depend, has no processor.
seed: 48
nonstop_routing: false
topology:
  grace_period: 4s
  workload: {ipv4_prefixes: 5000}
  routers:
    - {name: edge, as: 64500, neighbors: [{name: transit, count: 4}]}
    - {name: other, as: 64501, card_count: 3}
steps:
  - {fault: failpoint, target: edge/processors, value: discard-standby-tables}
  - {fault: failpoint, target: edge/processors, value: omit-end-of-rib}
  - {fault: stop, target: other/processors}
  - {fault: kill, target: edge/active}
  - {sleep: 5s}
  - {fault: heal, target: edge}
  - {fault: kill, target: edge/active}
expect:
  violated: [P2]
  held: [BFD]
