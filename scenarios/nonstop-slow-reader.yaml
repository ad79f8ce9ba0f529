description: >-
  Two neighbors stop reading during a burst, so a kill finds output queued and half an UPDATE
  written. They continue. They also continue after two more kills between which they read nothing, so that
  the last successor knows what they are owed only from its predecessor.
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
  - {wait: protected, target: subject}
  - {fault: kill, target: subject/active}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {dump: converged}
  - {expect: neighbor.session_count == 1}
  - {expect: neighbor.flap_count == 0}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, expiry_count: {max: 0}}
