description: >-
  The active processor is paused or isolated for about the heartbeat timeout, so that no, some or all
  cards time out. Each case is hitless, with or without a takeover.
seed: 47
silence_timeout: 1s
topology_file: topologies/partial-chain.yaml
steps:
  - {churn: 500}
  - {fault: cut-fabric, target: middle/active, for: 780ms}
  - &recover {steps: [{sleep: 1600ms}, {wait: recovered}]}
  - {fault: cut-fabric, target: middle/active, for: 860ms}
  - *recover
  - {fault: cut-fabric, target: middle/active, for: 930ms}
  - *recover
  - {fault: cut-fabric, target: middle/active, for: 980ms}
  - *recover
  - {fault: pause, target: middle/active, for: 780ms}
  - *recover
  - {fault: pause, target: middle/active, for: 860ms}
  - *recover
  - {fault: pause, target: middle/active, for: 930ms}
  - *recover
  - {fault: pause, target: middle/active, for: 980ms}
  - *recover
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
