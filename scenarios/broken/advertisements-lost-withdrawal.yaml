description: >-
  A router that does not send the withdrawals that were in flight at a takeover leaves withdrawn routes
  at its neighbors. The active processor is paused, so that the withdrawals wait for the successor.
seed: 43
silence_timeout: 1s
nonstop_routing: true
topology:
  grace_period: 30s
  workload: {ipv4_prefixes: 5000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 8}
steps:
  - {fault: failpoint, target: edge/processors, value: lose-resumed-withdrawal}
  - {wait: protected}
  - {fault: pause, target: edge/active, for: 3s}
  - {fault: withdraw, target: edge, value: 500}
  - {sleep: 3s}
  - {wait: recovered}
expect:
  violated: [Advertisements]
  held: [P3, P4, BFD]
  measurements:
    reconnected_session_count: {max: 0}
    wrong_route_count: {min: 1}
