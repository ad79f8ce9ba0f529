description: >-
  The active processor is killed while a card is dead, together with one, and while one is paused.
  The sessions of the other cards continue.
seed: 117
nonstop_routing: true
topology_file: topologies/nonstop.yaml
probes: {through: subject}
steps:
  - {churn: 2000, target: subject}
  - {fault: stop, target: subject/card-3}
  - {sleep: 1s}
  - {wait: protected, target: subject, timeout: 10s}
  - {fault: kill, target: subject/active}
  - &heal {steps: [{sleep: 1500ms}, {fault: heal, target: subject}, {wait: recovered}]}
  - {fault: kill, target: "subject/active,card-7"}
  - *heal
  - {fault: pause, target: subject/card-3}
  - {fault: kill, target: subject/active}
  - *heal
  - {expect: neighbor.session_count == 1, target: "subject/dialed-[0-2],dialing-[0-2]"}
expect:
  held: [P2, P3, BFD, Advertisements]
  measurements: {expiry_count: {max: 0}}
