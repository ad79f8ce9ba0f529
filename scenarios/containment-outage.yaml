description: >-
  The links of a reflector and of an edge router are silent for 300 ms, as when their machine
  stalls. Each session resets once at most, no other path suffers, and the fleet is quiet 10 s after
  the links are in use again.
seed: 136
carrier: {router_count: 8, neighbor_count: 8, card_count: 4, workload: {ipv4_prefixes: 50000}}
probes: {flows: 32}
steps:
  - {churn: 200, target: role=edge}
  - {fault: cut-link, target: "core-0,edge-0/links", for: 300ms}
  - {sleep: 1s}
  - {expect: session.state == Established, within: 10s}
  - {churn: 0}
  - {wait: quiet, timeout: 10s}
  - {expect: session.flap_count <= 1}
  - {expect: session.flap_count == 0, target: "core-1/edge-[1-5]"}
  - {expect: neighbor.flap_count == 0, target: role=edge}
expect:
  held: [BFD, Forwarding, Advertisements]
