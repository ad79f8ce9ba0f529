description: >-
  Route reflection through takeovers: first one reflector, then a client, then both reflectors at
  once.
seed: 31
topology:
  grace_period: 20s
  always_compare_med: true
  workload: {ipv4_prefixes: 10000, ipv6_prefixes: 2000, single_homed_fraction: 0.3}
  routers:
    - {name: core-0, as: 64500}
    - {name: core-1, as: 64500}
    - {name: edge-0, as: 64500, neighbors: [{name: peer, count: 3, feed: {fraction: 0.4}}]}
    - name: edge-1
      as: 64500
      neighbors:
        - {name: peer, count: 3, feed: {fraction: 0.4}}
        - {name: client, as: 64500, route_reflector_client: true, feed: {fraction: 0.1}}
        - {name: internal, as: 64500, feed: {fraction: 0.1}}
  links:
    - {between: [core-0, core-1]}
    - {between: [core-0, edge-0], reflector: core-0}
    - {between: [core-0, edge-1], reflector: core-0}
    - {between: [core-1, edge-0], reflector: core-1}
    - {between: [core-1, edge-1], reflector: core-1}
steps:
  - {churn: 1000, target: edge-*}
  - {fault: kill, target: core-0/active}
  - {wait: recovered}
  - {dump: converged}
  - {fault: kill, target: edge-1/active}
  - {fault: withdraw, target: edge-1, value: 500}
  - {wait: recovered}
  - {dump: converged}
  - {fault: kill, target: core-*/active}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    recovered_change_count: {min: 100, mode: graceful-restart}
    reconnected_session_count: {max: 0, mode: nonstop-routing}
