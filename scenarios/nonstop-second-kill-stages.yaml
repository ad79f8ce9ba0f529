description: >-
  The successor dies at each stage of its takeover, during a burst. Sessions restart gracefully,
  and no unchanged route is lost.
seed: 126
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 2000, target: subject}
  - {fault: failpoint, value: takeover-epoch-won, target: subject/standby}
  - &kill
    steps:
      - {wait: protected, target: subject}
      - {save: redundancy.epoch.counter, as: epoch, target: subject}
      - {fault: kill, target: subject/active}
      - {fault: withdraw, target: subject, value: 200}
      - {expect: card.epoch.counter >= $epoch + 2, target: subject, within: 10s}
      - {wait: recovered}
  - {fault: failpoint, value: takeover-first-continuation, target: subject/standby}
  - *kill
  - {fault: failpoint, value: takeover-fib-read-back, target: subject/standby}
  - *kill
  - {fault: failpoint, value: takeover-sessions-started, target: subject/standby}
  - *kill
  - {fault: failpoint, value: takeover-sessions-established, target: subject/standby}
  - *kill
  - {fault: failpoint, value: takeover-end-of-rib-received, target: subject/standby}
  - *kill
  - {fault: failpoint, value: takeover-fib-converged, target: subject/standby}
  - *kill
  - {fault: failpoint, value: takeover-end-of-rib-sent, target: subject/standby}
  - *kill
  - {expect: neighbor.flap_count == 0}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, expiry_count: {max: 0}}
