description: >-
  A kill follows each commit of new import and export policies, one of them for neighbors that have
  stopped reading. The successor completes the change.
seed: 109
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 2000, target: subject}
  - fault: commit
    target: subject
    config:
      policies: {prefer: [{set: {local_preference: 200, add_communities: ['64500:1']}, action: accept}]}
      sessions: [{ports: "dialed-1,dialing-1", import: prefer}]
  - {fault: kill, target: subject/active}
  - {wait: recovered}
  - {dump: converged}
  - {fault: behavior, target: "subject/dialed-0,dialing-0", behavior: {stop_reading: true}}
  - fault: commit
    target: subject
    config:
      prefix_lists: {lower-half: [0.0.0.0/1 le 32]}
      policies: {filter: [{match: {prefix_list: lower-half}, set: {prepend: 2}, action: accept}]}
      sessions: [{ports: "dialed-[02],dialing-[02]", export: filter}]
  - {fault: kill, target: subject/active}
  - {sleep: 500ms}
  - {fault: heal, target: subject}
  - {wait: recovered}
  - {expect: neighbor.session_count == 1}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
