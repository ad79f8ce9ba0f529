description: >-
  Kills while two neighbors are down for their own graceful restart, and while they resend. Their
  routes stay, and all other sessions continue.
seed: 110
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 2000, target: subject}
  - {fault: behavior, target: "subject/dialed-0,dialing-0", behavior: {routes_per_second: 30000}}
  - {fault: restart-neighbor, target: "subject/dialed-0,dialing-0", for: 1s}
  - {fault: withdraw, target: subject, value: 500}
  - {fault: kill, target: subject/active}
  - {sleep: 1s}
  - {wait: recovered}
  - {dump: converged}
  - {fault: restart-neighbor, target: "subject/dialed-0,dialing-0"}
  - {fault: withdraw, target: subject, value: 500}
  - {expect: neighbor.session_count == 3, target: "subject/dialed-0,dialing-0", within: 5s}
  - {fault: kill, target: subject/active}
  - {wait: recovered}
  - {expect: neighbor.session_count == 1, target: "subject/dialed-[1-3],dialing-[1-3]"}
  - {expect: session.flap_count == 0}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, expiry_count: {max: 0}}
