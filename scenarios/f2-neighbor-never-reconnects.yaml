description: >-
  F2: one neighbor keeps BFD up and never reconnects. Its routes stay until the grace period ends and
  no longer, and the other neighbors lose nothing else.
seed: 10
nonstop_routing: false
topology:
  grace_period: 8s
  workload: {ipv4_prefixes: 20000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 6}
        - {name: absent, behavior: {never_reconnect: true}}
steps:
  - {churn: 2000, target: edge}
  - {fault: kill, target: edge/active}
  - {expect: redundancy.recovery.owed.length == 1, within: 3s, throughout: 2s}
  - {dump: now}
  - {expect: redundancy.recovery.in_progress == false, within: 8s}
  - {expect: neighbor.synchronized == true, target: edge/transit, within: 2s}
  - {expect: neighbor.flap_count == 0, target: edge/transit}
expect:
  held: [P1, P2, P3, P5, BFD]
