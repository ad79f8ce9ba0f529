description: >-
  The takeover of starved-takeover beside so many busy threads that even a router with a raised priority misses the
  grace period. It causes no repeated restore and no further takeover, and converges when the CPUs return.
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
  - {fault: saturate-cpu, target: edge, value: 96, for: 120s}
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
    expiry_count: {min: 1, mode: graceful-restart}
    final_fib_mismatch_count: {max: 0}
    wrong_route_count: {max: 0}
    bfd_down_count: {max: 0}
    stable_route_event_count: {max: 0}
    stable_lost_probe_count: {max: 0}
    unexplained_reset_count: {max: 0}
    max_link_reset_count: {max: 1}
    wrong_path_count: {max: 0}
