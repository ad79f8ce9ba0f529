description: >-
  A neighbor restarts, reconnects and resends so slowly that it never finishes. 120 s after the
  connection was lost, the router withdraws the routes that are still stale, and keeps the session and
  the refreshed routes.
seed: 22
topology:
  grace_period: 120s
  workload: {ipv4_prefixes: 20000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: restarter}
        - {name: transit, count: 3, feed: {fraction: 0.2}}
steps:
  - {fault: behavior, target: edge/restarter, behavior: {routes_per_second: 40}}
  - {fault: restart-neighbor, target: edge/restarter, for: 1s}
  - {sleep: 119s}
  - {expect: session.families.0.stale_count > 10000, target: edge/restarter}
  - {dump: now}
  - {expect: session.families.0.stale_count == 0, target: edge/restarter, within: 3s}
  - {expect: session.families.0.received_count > 1000, target: edge/restarter}
  - {expect: session.families.0.received_count < 10000, target: edge/restarter}
  - {expect: session.state == Established, target: edge/restarter}
  - {sleep: 5200ms}
  - {dump: now}
  - {fault: heal, target: edge}
  - {fault: restart-neighbor, target: edge/restarter}
  - {wait: recovered}
expect:
  held: [P2, P3, P5, BFD, Forwarding]
  measurements:
    expiry_withdrawal_seconds: {max: 2}
