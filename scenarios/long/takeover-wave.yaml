description: >-
  Twelve of 25 full-table routers lose their active processor at once on 3 CPUs, during a burst. They may miss
  deadlines, but cause no repeated restore and no further takeover, and converge.
seed: 72
router_cpu_count: 3
carrier:
  router_count: 25
  full_edge_count: 2
  workload: {seed: 72, ipv4_prefixes: 1000000}
probes: {flows: 6}
steps:
  - {save: redundancy.epoch.counter, as: epoch}
  - {save: card.fib_change_count, as: changes}
  - {churn: 20000, target: role=full-edge, pick: 1}
  - {sleep: 1s}
  - {fault: kill, target: "*/active", pick: 12}
  - {wait: recovered, timeout: 240s}
  - {expect: redundancy.epoch.counter <= $epoch + 1}
  - {expect: usage.start_count <= 12}
  # One loss and restore of a table would add 2,000,000.
  - {expect: card.fib_change_count <= $changes + 1900000}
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
