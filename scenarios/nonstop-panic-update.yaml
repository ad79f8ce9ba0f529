description: >-
  An UPDATE panics the import of a processor. It costs only its own session, and no processor dies.
seed: 119
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 2000, target: subject}
  - {save: redundancy.epoch.counter, as: epoch, target: subject}
  - {fault: failpoint, target: subject/processors, value: panic-on-marked-update}
  - {fault: behavior, target: subject/dialed-0, behavior: {malformed_update: true}}
  - {fault: external, target: subject/dialed-0, value: degradation}
  - {fault: reset-neighbor, target: subject/dialed-0, value: hard}
  - {expect: neighbor.session_count >= 2, target: subject/dialed-0, within: 10s}
  - {sleep: 5s}
  - {expect: session.state != Established, target: subject/dialed-0, throughout: 1s}
  - {expect: session.state == Established, target: "subject/dialed-[1-3],dialing,links"}
  - {expect: redundancy.epoch.counter <= $epoch + 0, target: subject}
  - {expect: neighbor.flap_count == 0, target: "subject/dialed-[1-3],dialing"}
  - {fault: heal, target: subject}
  - {fault: clear, target: subject/dialed-0, value: hard}
  - {wait: recovered}
expect:
  held: [BFD, Advertisements]
