description: >-
  Eight busy threads share each CPU with a router in a burst for 15 s. Routing is slow, but no
  processor, card, session or BFD session is lost.
seed: 135
router_cpu_count: 2
topology:
  workload: {ipv4_prefixes: 200000}
  routers:
    - {name: edge, neighbors: [{name: transit, count: 20}]}
probes: {flows: 8}
steps:
  - {save: redundancy.epoch.counter, as: epoch}
  - {churn: 20000}
  - {fault: saturate-cpu, target: edge, value: 8}
  - {sleep: 15s}
  - {fault: heal, target: edge}
  - {wait: recovered, timeout: 10s}
  - {expect: redundancy.epoch.counter == $epoch}
  - {expect: usage.start_count == 11}
  - {expect: bfd.down_count == 0}
  - {expect: neighbor.session_count == 1}
expect:
  held: [BFD]
  # Changes may take longer than these verdicts allow. No other route may change, and the final ones must be right.
  tolerated: [P1, P2, Forwarding, Advertisements]
  measurements:
    bfd_down_count: {max: 0}
    session_drop_count: {max: 0}
    excused_entry_count: {max: 0}
    wrong_route_count: {max: 0}
    stable_route_event_count: {max: 0}
    stable_lost_probe_count: {max: 0}
    unexplained_reset_count: {max: 0}
