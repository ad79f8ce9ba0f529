description: >-
  Two neighbors start every session with malformed UPDATEs, so each new processor gets them again. One
  kind is treated as a withdrawal and the other resets its own session. No process crashes and no
  other session is disturbed.
seed: 29
topology:
  grace_period: 6s
  workload: {ipv4_prefixes: 20000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: malformed, behavior: {malformed_update: true}}
        - {name: transit, count: 6}
        - {name: unparsable, feed: {fraction: 0.1}}
steps:
  - {save: redundancy.epoch.counter, as: epoch}
  - {fault: behavior, target: edge/unparsable, behavior: {unparsable_update: true}}
  # No takeover starts a new session for this neighbor.
  - {fault: restart-neighbor, target: edge/unparsable, mode: nonstop-routing}
  - {churn: 2000, target: edge}
  - repeat: 2
    steps:
      - {fault: kill, target: edge/active}
      - {sleep: 1s}
      - {expect: neighbor.synchronized == true, target: 'edge/transit,malformed', within: 7s}
      - {wait: protected, timeout: 3s}
  - {expect: session.last_error ~ NOTIFICATION.3/, target: edge/unparsable, within: 5s}
  - {expect: redundancy.epoch.counter == $epoch + 2}
  - {expect: neighbor.session_count == 3, target: 'edge/transit,malformed', mode: graceful-restart}
  - {expect: neighbor.session_count == 1, target: 'edge/transit,malformed', mode: nonstop-routing}
  - {fault: heal, target: edge}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
