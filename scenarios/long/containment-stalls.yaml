description: >-
  For 90 s the links of a reflector and of an edge router stall for 100 to 350 ms every second. Each
  session resets twice at most, no other path suffers, and the fleet is quiet 10 s after the links
  are in use again.
seed: 137
carrier: {router_count: 8, neighbor_count: 8, card_count: 4, workload: {ipv4_prefixes: 50000}}
probes: {flows: 32}
steps:
  - {churn: 200, target: role=edge}
  - {fault: flap-link, target: "core-0,edge-0/links", value: 100ms-350ms, every: 1s, for: 90s}
  - {sleep: 90s}
  - {expect: session.state == Established, within: 120s}
  - {churn: 0}
  - {wait: quiet, timeout: 10s}
  - {expect: session.flap_count <= 2}
  - {expect: session.flap_count == 0, target: "core-1/edge-[1-5]"}
  - {expect: neighbor.flap_count == 0, target: role=edge}
expect:
  held: [BFD, Forwarding, Advertisements]
