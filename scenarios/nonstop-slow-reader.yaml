description: >-
  Two neighbors stop reading during a burst, so a kill finds output queued and half an UPDATE
  written. They continue. Before a second kill they have still not read it, so they are unprotected
  and restart gracefully.
seed: 103
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 20000, target: subject}
  - &kill
    steps:
      - {fault: behavior, target: "subject/dialed-0,dialing-0", behavior: {stop_reading: true}}
      - {fault: refresh, target: "subject/dialed-0,dialing-0"}
      - {sleep: 2s}
      - {wait: protected, target: subject}
      - {fault: kill, target: subject/active}
      - {fault: withdraw, target: subject, value: 2000}
      - {sleep: 1s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {dump: converged}
  - {expect: neighbor.session_count == 1}
  - *kill
  - {expect: redundancy.unprotected_sessions.length == 2, target: subject, within: 5s}
  - {fault: kill, target: subject/active}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: neighbor.session_count == 1, target: "subject/dialed-[1-3],dialing-[1-3]"}
  - {expect: neighbor.flap_count == 0}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, expiry_count: {max: 0}}
