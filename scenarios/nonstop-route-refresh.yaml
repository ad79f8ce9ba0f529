description: >-
  Kills directly after a route refresh in each direction, while two slow neighbors still read the
  answer to theirs, and while they still answer the router.
seed: 108
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 2000, target: subject}
  - {fault: clear, target: subject, value: soft}
  - {fault: kill, target: subject/active}
  - {wait: recovered}
  - {dump: converged}
  - {fault: behavior, target: "subject/dialed-0,dialing-0", behavior: {read_bytes_per_second: 500000}}
  - {save: neighbor.announced_count, as: announced, target: subject}
  - {fault: refresh, target: "subject/dialed-0,dialing-0"}
  - {sleep: 300ms}
  - {fault: refresh, target: "subject/dialed-1,dialing-1"}
  - {fault: kill, target: subject/active}
  - {churn: 0}
  - {expect: neighbor.announced_count >= $announced + 40000, target: "subject/dialed-[01],dialing-[01]", within: 15s}
  - {fault: heal, target: subject}
  - {dump: converged}
  - {churn: 2000, target: subject}
  - {fault: behavior, target: "subject/dialed-0,dialing-0", behavior: {routes_per_second: 30000}}
  - {fault: clear, target: "subject/dialed-0,dialing-0", value: soft}
  - {sleep: 500ms}
  - {fault: kill, target: subject/active}
  - {fault: withdraw, target: subject, value: 500}
  - {sleep: 2s}
  - {wait: recovered}
  - {expect: neighbor.session_count == 1}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
