description: >-
  A reflector and two edge routers are partitioned, then paused, and then lose power, all three at once and
  during churn. After each fault every table matches a cold start, and no other session has been reset.
seed: 57
carrier: {router_count: 8, neighbor_count: 8, card_count: 4, workload: {ipv4_prefixes: 200000}}
probes: {flows: 32}
steps:
  - {churn: 1000, target: "edge-0,edge-5"}
  - {fault: cut-link, target: "core-0/core-1,edge-[2-5]", for: 35s}
  - {fault: cut-link, target: "edge-0,edge-1/core-1", for: 35s}
  - {sleep: 36s}
  - {expect: session.state == Established, within: 120s}
  - {dump: converged}

  - {fault: pause, target: "core-0,edge-0,edge-1/all", for: 20s}
  - {sleep: 21s}
  - {expect: session.state == Established, within: 120s}
  - {dump: converged}

  - {fault: stop, target: "core-0,edge-0,edge-1/all", for: 20s}
  - {sleep: 21s}
  - {wait: recovered}
  - {dump: converged}
  - {expect: session.flap_count == 0, target: "core-1/edge-[2-5]"}
  - {expect: neighbor.flap_count == 0, target: "edge-[2-5]"}
expect:
  held: [P3, BFD, Forwarding, Advertisements]
