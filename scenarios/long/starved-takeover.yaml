description: >-
  A takeover that is starved of CPU for longer than the grace period, and then gets its CPUs back. It may miss
  deadlines, but causes no repeated restore and no further takeover, and converges.
seed: 71
router_cpu_count: 2
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 1000000}
  routers:
    - {name: edge, neighbors: [{name: transit, count: 20}]}
probes: {flows: 8}
steps:
  - {save: redundancy.epoch.counter, as: epoch}
  - {save: card.fib_change_count, as: changes}
  - {churn: 20000}
  - {sleep: 1s}
  - {fault: saturate-cpu, target: edge, value: 8, for: 120s}
  - {fault: kill, target: edge/active}
  - {sleep: 120s}
  - {wait: recovered, timeout: 60s}
  - {expect: redundancy.epoch.counter == $epoch + 1}
  # The churn of 121 s, one expiry of the table and one restore. Each repetition would add 2,000,000.
  - {expect: card.fib_change_count <= $changes + 4500000}
expect:
  # A late recovery may cost each session one expiry. Nothing else may reset one, withdraw an unchanged route or lose its probes.
  tolerated: [P1, P2, P3, P5, Forwarding, Advertisements]
  held: [BFD]
  measurements:
    fib_mismatch_count: {max: 0}
    wrong_route_count: {max: 0}
    bfd_down_count: {max: 0}
    stable_route_event_count: {max: 0}
    stable_lost_probe_count: {max: 0}
    unexplained_reset_count: {max: 0}
    max_link_reset_count: {max: 1}
    wrong_path_count: {max: 0}
    session_drop_count: {max: 0, mode: nonstop-routing}
    expiry_count: {max: 0, mode: nonstop-routing}
