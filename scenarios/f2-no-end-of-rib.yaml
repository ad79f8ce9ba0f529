description: >-
  F2: one neighbor resends its table but never sends End-of-RIB. The routes that it no longer has
  expire with the grace period.
seed: 11
nonstop_routing: false
topology:
  grace_period: 8s
  workload: {ipv4_prefixes: 20000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: unfinished}
        - {name: transit, count: 6}
steps:
  - {fault: behavior, target: edge/unfinished, behavior: {omit_end_of_rib: true, reconnect_delay: 500ms}}
  - {churn: 2000, target: edge}
  - {fault: kill, target: edge/active}
  - {fault: withdraw, target: edge, value: 1000}
  - {expect: redundancy.recovery.owed.length == 1, within: 3s, throughout: 2s}
  - {expect: redundancy.recovery.in_progress == false, within: 8s}
  - {sleep: 5s}
  - {dump: now}
  - {expect: neighbor.flap_count == 0}
expect:
  held: [P1, P2, P3, P5, BFD]
  measurements:
    lost_probe_count: {max: 0}
    recovered_change_count: {min: 100}
