description: >-
  A thousand sessions with a hold time of 3 s continue through a kill and a pause.
seed: 124
nonstop_routing: true
topology:
  workload: {ipv4_prefixes: 2000}
  routers:
    - name: subject
      neighbors:
        - {name: dialed, count: 500, hold_time: 3s, feed: {fraction: 0.05}}
        - {name: dialing, count: 500, hold_time: 3s, feed: {fraction: 0.05}, passive: true}
steps:
  - {churn: 1000}
  - {fault: kill, target: subject/active}
  - {wait: recovered}
  - {fault: pause, target: subject/active, for: 4s}
  - {sleep: 4s}
  - {wait: recovered}
  - {expect: neighbor.session_count == 1}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
