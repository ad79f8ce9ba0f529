description: >-
  All links between one site and the others fail for 300 ms. No iBGP session resets, the other paths lose nothing, and the
  backbone is quiet 10 s after the links are back in use.
seed: 361
backbone: {router_count: 16, site_count: 4, metric_seed: 361, neighbor_count: 8, card_count: 2, workload: {ipv4_prefixes: 50000}}
probes: {flows: 32}
steps:
  - {churn: 200, target: site2-edge-0}
  - {sleep: 1s}
  - {fault: cut-link, target: "site0-core-*/site[1-3]-core-*", for: 300ms}
  - {sleep: 1s}
  - {wait: recovered, timeout: 30s}
  - {churn: 0}
  - {wait: quiet, timeout: 10s}
  - {expect: session.flap_count == 0}
  - {expect: neighbor.flap_count == 0, target: role=edge}
expect:
  held: [BFD, Forwarding, Advertisements]
  measurements: {max_link_reset_count: {max: 0}}
