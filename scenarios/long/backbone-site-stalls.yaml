description: >-
  For 90 s one site has half of its CPU time, and its links to the others stall for 100 to 350 ms every second. No iBGP
  session resets, the other paths lose nothing, and the backbone is quiet 10 s after the links are back in use.
seed: 362
backbone: {router_count: 16, site_count: 4, metric_seed: 362, neighbor_count: 8, card_count: 2, workload: {ipv4_prefixes: 50000}}
probes: {flows: 32}
steps:
  - {churn: 200, target: site2-edge-0}
  - {sleep: 1s}
  - {fault: throttle, target: "site0-*/all", for: 90s}
  - {fault: flap-link, target: "site0-core-*/site[1-3]-core-*", value: 100ms-350ms, every: 1s, for: 90s}
  - {sleep: 90s}
  - {wait: recovered, timeout: 120s}
  - {churn: 0}
  - {wait: quiet, timeout: 10s}
  - {expect: session.flap_count == 0}
  - {expect: neighbor.flap_count == 0, target: role=edge}
expect:
  held: [BFD, Forwarding, Advertisements]
  measurements: {max_link_reset_count: {max: 0}}
