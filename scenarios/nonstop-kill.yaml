description: >-
  Five kills and a planned switchover during a burst. No neighbor notices, with or without graceful
  restart.
seed: 101
nonstop_routing: true
topology:
  workload: {ipv4_prefixes: 100000}
  routers:
    - name: subject
      neighbors:
        - {name: dialed, count: 2}
        - {name: dialing, count: 2, passive: true}
        - {name: legacy-dialed, count: 2, behavior: {no_graceful_restart: true}}
        - {name: legacy-dialing, count: 2, passive: true, behavior: {no_graceful_restart: true}}
probes: {flows: 32}
steps:
  - {churn: 20000, target: subject}
  - repeat: 5
    steps:
      - {sleep: 300ms}
      - {fault: kill, target: subject/active}
      - {wait: recovered}
      - {expect: redundancy.switchovers.last.continued_sessions.length == 8}
  - {fault: switchover, target: subject}
  - {wait: recovered}
  - {expect: neighbor.session_count == 1}
  - {expect: neighbor.swept_count == 0}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
