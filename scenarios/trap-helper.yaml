description: >-
  The router as a helper. It retains routes through a restart and a graceful Cease in either
  direction, with no UPDATE to anyone else. It deletes them after F=0, a Hard Reset, and a Cease
  without the N bit.
seed: 26
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 10000, ipv6_prefixes: 5000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: restarter}
        - {name: plain, behavior: {no_notification_bit: true}}
        - {name: monitor, count: 2, feed: {fraction: 0.2}}
steps:
  - {save: neighbor.update_count, target: edge/monitor, as: updates}
  - {fault: restart-neighbor, target: edge/restarter, for: 1s}
  - {expect: session.state == Restarting, target: edge/restarter, within: 1s}
  - {sleep: 1s}
  - {wait: recovered}
  - {fault: reset-neighbor, target: edge/restarter, value: graceful}
  - {wait: recovered}
  - {fault: clear, target: edge/restarter, value: graceful}
  - {wait: recovered}
  - {fault: clear, target: edge/restarter, value: soft}
  - {dump: converged}
  - {expect: neighbor.update_count == $updates, target: edge/monitor}
  - {expect: session.flap_count == 0}

  - {fault: behavior, target: edge/restarter, behavior: {no_forwarding_bit: true, routes_per_second: 5000}}
  - {fault: restart-neighbor, target: edge/restarter}
  - {expect: session.restart_refusal ~ F.bit, target: edge/restarter, within: 2s}
  - {expect: session.families.*.stale_count == 0, target: edge/restarter, within: 200ms}
  - {wait: recovered}

  - {fault: behavior, target: edge/restarter, behavior: {never_reconnect: true}}
  - {fault: behavior, target: edge/plain, behavior: {never_reconnect: true, no_notification_bit: true}}
  - {fault: reset-neighbor, target: edge/restarter, value: hard}
  - {fault: reset-neighbor, target: edge/plain, value: graceful}
  - {expect: session.families.*.received_count == 0, target: 'edge/restarter,plain', within: 1s}
expect:
  held: [P2, P3, Forwarding, Advertisements]
  measurements:
    refusal_count: {min: 1}
