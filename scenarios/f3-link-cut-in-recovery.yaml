description: A link cut in the middle of a recovery is detected in 150 ms, and routed around 50 ms later at most.
seed: 33
topology:
  workload: {ipv4_prefixes: 20000}
  policies:
    prefer: [{set: {local_preference: 200}, action: accept}]
  routers:
    - name: edge
      neighbors:
        - {name: primary, feed: {preference: 200}, import: prefer}
        - {name: transit, count: 6}
        - {name: slow, behavior: {routes_per_second: 5000}}
probes: {flows: 32}
steps:
  - {churn: 1000}
  - {fault: kill, target: edge/active}
  - {expect: redundancy.recovery.owed.length == 1, within: 3s, mode: graceful-restart}
  - {fault: cut-link, target: edge/primary}
  - {expect: bfd.state == Down, target: edge/primary, within: 1s}
  - {expect: redundancy.recovery.owed.length == 1, mode: graceful-restart}
  - {wait: recovered}
  - {dump: converged}
  - {fault: heal, target: edge}
  - {wait: recovered}
  - {expect: bfd.down_count == 1, target: edge/primary}
  - {expect: bfd.down_count == 0, target: "edge/transit,slow"}
expect:
  held: [P2, P3, BFD]
  measurements:
    bfd_down_count: {max: 0}
    # The detection time, and one probe interval for the timer to fire.
    link_cut_detection_ms: {min: 90, max: 155}
    reroute_ms: {min: 90, max: 200}
