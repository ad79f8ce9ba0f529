description: >-
  The active processor runs out of memory when two neighbors send their tables, and dies. All other
  sessions continue, and neither of the two is held down.
seed: 141
nonstop_routing: true
topology:
  workload: {ipv4_prefixes: 400000}
  routers:
    - name: subject
      neighbors:
        - {name: dialed, count: 2, feed: {fraction: 0.02}}
        - {name: dialing, count: 2, feed: {fraction: 0.02}, passive: true}
        - {name: late, count: 2}
steps:
  # The next active processor has never held a full table, so it has no spare memory for one.
  - {fault: behavior, target: subject/late, behavior: {never_reconnect: true}}
  - {fault: reset-neighbor, target: subject/late, value: hard}
  - {expect: card.ipv4_prefix_count < 50000, target: subject, within: 10s}
  - {fault: kill, target: subject/standby}
  - {wait: recovered}
  - {fault: kill, target: subject/active}
  - {wait: recovered}
  - {churn: 2000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  # The default effect, a degradation, would excuse late changes and outdated cards.
  - {fault: limit-memory, target: subject/active, effect: redundant}
  - {fault: heal, target: subject, value: behavior}
  - {expect: redundancy.epoch.counter == $epoch + 1, target: subject, within: 20s}
  - {fault: heal, target: subject}
  - {wait: recovered, timeout: 30s}
  - {expect: redundancy.switchovers.last.cause == process exited, target: subject}
  - {expect: neighbor.session_count == 1, target: "subject/dialed,dialing"}
  - {expect: neighbor.flap_count == 1, target: subject/late}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
