description: >-
  A kill during the first table transfer of two sessions, in both directions. All other sessions
  continue.
seed: 107
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 2000, target: subject}
  - {fault: behavior, target: "subject/dialed-0,dialing-0", behavior: {routes_per_second: 20000}}
  - {fault: reset-neighbor, target: "subject/dialed-0,dialing-0", value: hard}
  - {expect: neighbor.session_count == 2, target: "subject/dialed-0,dialing-0", within: 10s}
  - {fault: kill, target: subject/active}
  - {fault: withdraw, target: subject, value: 500}
  - {wait: recovered}
  - {expect: neighbor.session_count == 1, target: "subject/dialed-[1-3],dialing-[1-3]"}
  - {expect: neighbor.flap_count == 1, target: "subject/dialed-0,dialing-0"}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, expiry_count: {max: 0}}
