description: >-
  During a burst, each new processor is killed as soon as the other one has restarted, which is often
  before it has read the FIB back or reconnected.
seed: 41
topology_file: topologies/partial-chain.yaml
steps:
  - {churn: 2000}
  - repeat: 3
    steps:
      - repeat: 6
        steps:
          - {wait: protected, target: middle, timeout: 5s}
          - {fault: kill, target: middle/active, effect: takeover}
          - {fault: withdraw, target: '*', value: 100}
      - {wait: recovered}
      - {dump: converged}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    excused_entry_count: {max: 0}
