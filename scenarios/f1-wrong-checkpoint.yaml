description: >-
  F1: the checkpoint is wrong about which sessions are up. It lists gone-0, which has gone down, and
  lacks late-0, which has come up and resends slowly. The new processor must wait for late-0 only, as
  the cards say.
seed: 2
nonstop_routing: false
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 20000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 6}
        - {name: gone, behavior: {never_reconnect: true}}
        - {name: late}
steps:
  - {fault: cut-link, target: edge/late}
  - {expect: session.state != Established, target: edge/late, within: 2s}
  - {sleep: 1s}
  - {fault: failpoint, target: edge/active, value: stall-checkpoint}
  - {fault: heal, target: edge, value: cut-link}
  - {fault: reset-neighbor, target: edge/gone, value: hard}
  - {expect: neighbor.synchronized == true, target: edge/late, within: 15s}
  - {sleep: 5s}
  - {fault: behavior, target: edge/late, behavior: {reconnect_delay: 2s}}
  - {churn: 2000, target: edge}
  - {fault: kill, target: edge/active}
  - {fault: heal, target: edge, value: failpoint}
  - {expect: redundancy.recovery.owed.length == 1, within: 2s}
  - {expect: session.state == Restarting, target: edge/late}
  - {expect: redundancy.recovery.in_progress == false, within: 8s}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
