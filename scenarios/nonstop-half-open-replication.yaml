description: >-
  The stream to the standby is half open while heartbeats work. The cards retain what it lacks, so every
  session continues through a kill.
seed: 140
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 2000, target: subject}
  - {fault: half-open-fabric, target: subject/active, peer: standby, value: replication, effect: redundant}
  - {expect: redundancy.checkpoint_lag >= 3000, target: subject, within: 10s}
  - {fault: kill, target: subject/active}
  - {fault: withdraw, target: subject, value: 500}
  - {wait: protected, target: subject, timeout: 10s}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: neighbor.session_count == 1}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
