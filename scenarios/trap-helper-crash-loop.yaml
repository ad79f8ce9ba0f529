description: >-
  A neighbor restarts every second and never resends its whole table. Its stale routes in both
  families expire at the deadline of the first restart.
seed: 27
topology:
  grace_period: 6s
  workload: {ipv4_prefixes: 10000, ipv6_prefixes: 5000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: restarter}
        - {name: monitor, count: 2, feed: {fraction: 0.2}}
steps:
  - {fault: behavior, target: edge/restarter, behavior: {routes_per_second: 200}}
  - {fault: restart-neighbor, target: edge/restarter}
  - {sleep: 500ms}
  - {save: session.families.0.stale_deadline, target: edge/restarter, as: deadline}
  - repeat: 4
    steps:
      - {fault: restart-neighbor, target: edge/restarter}
      - {sleep: 1s}
      - {expect: session.families.*.stale_count > 1000, target: edge/restarter}
      - {expect: session.families.0.stale_deadline <= $deadline + 0.01, target: edge/restarter}
  - {expect: session.families.*.stale_count == 0, target: edge/restarter, within: 3s}
  - {sleep: 5200ms}
  - {dump: now}
  - {fault: heal, target: edge}
  - {fault: restart-neighbor, target: edge/restarter}
  - {wait: recovered}
expect:
  held: [P2, P3, P5, Forwarding]
  measurements:
    expiry_withdrawal_seconds: {max: 2}
