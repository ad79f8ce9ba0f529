description: >-
  A route reflector with 400 clients and 1M prefixes. One client reads slowly during a burst and a
  kill, and then all clients reconnect at once.
seed: 401
nonstop_routing: true
topology:
  workload: {seed: 401, ipv4_prefixes: 1000000}
  routers:
    - name: reflector
      as: 64500
      neighbors:
        - {name: border, count: 4, as: 64500, route_reflector_client: true}
        - {name: edge, count: 396, as: 64500, route_reflector_client: true, feed: {fraction: 0.002}}
steps:
  - {churn: 20000}
  - {fault: behavior, target: reflector/edge-0, behavior: {read_bytes_per_second: 100000}}
  - {sleep: 5s}
  - {wait: protected}
  - {fault: kill, target: reflector/active}
  - {sleep: 3s}
  - {fault: heal, target: reflector}
  - {wait: recovered}
  - {expect: neighbor.session_count == 1}
  - {fault: restart-neighbor, target: reflector, for: 1s}
  - {sleep: 2s}
  - {wait: recovered}
  - {expect: neighbor.session_count == 2}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
