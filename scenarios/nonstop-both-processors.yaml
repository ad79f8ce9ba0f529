description: >-
  Both processors are dead for less and for more than the second for which the cards keep a
  connection, and then past the grace period. Graceful restart holds P2 and P5.
seed: 118
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 2000, target: subject}
  - {fault: kill, target: subject/processors, for: 300ms}
  - {sleep: 300ms}
  - {wait: recovered}
  - {fault: stop, target: subject/processors}
  - {expect: neighbor.established == true, target: subject, throughout: 700ms}
  - {expect: neighbor.established == false, target: subject, within: 1s}
  - {fault: withdraw, target: subject, value: 500}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: neighbor.flap_count == 0}
  - {dump: converged}
  - {fault: stop, target: subject/processors}
  - {expect: card.ipv4_prefix_count > 40000, target: subject, throughout: 19s}
  - {expect: card.ipv4_prefix_count == 0, target: subject, within: 3s}
  - {expect: neighbor.route_count == 0, target: subject, within: 2s}
  - {sleep: 5200ms}
  - {dump: now}
  - {fault: heal, target: subject}
  - {wait: recovered}
expect:
  held: [P1, P2, P3, P5, BFD]
  measurements: {expiry_withdrawal_seconds: {max: 2}}
