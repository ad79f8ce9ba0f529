description: >-
  The active processor is killed while a new standby copies the tables: at once, and over a slow
  fabric. Graceful restart takes over for each unprotected session.
seed: 111
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 2000, target: subject}
  - {fault: kill, target: subject/standby}
  - {sleep: 20ms}
  - {expect: redundancy.standby_synchronized == true, target: subject, within: 5s}
  - {fault: kill, target: subject/active}
  - {wait: recovered}
  - {dump: converged}
  - {fault: slow-fabric, target: subject/active, peer: standby, value: 500000, effect: redundant}
  - {fault: kill, target: subject/standby}
  - {sleep: 2s}
  - {expect: redundancy.nonstop_routing_ready == false, target: subject}
  - {expect: redundancy.unprotected_sessions.length > 0, target: subject}
  - {fault: kill, target: subject/active}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: neighbor.flap_count == 0}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, expiry_count: {max: 0}}
