description: Relaying and programming 60 full tables on two cores delays neither BFD nor probes, and a link cut meanwhile is routed around.
seed: 37
router_cpu_count: 2
topology:
  workload: {ipv4_prefixes: 1000000}
  policies:
    prefer: [{set: {local_preference: 200}, action: accept}]
  routers:
    - name: edge
      neighbors:
        - {name: primary, feed: {preference: 200, fraction: 0.5}, import: prefer}
        - {name: transit, count: 59}
probes: {flows: 64}
steps:
  - {churn: 20000}
  - {sleep: 1s}
  - {fault: kill, target: edge/active}
  - {sleep: 2s}
  - {expect: redundancy.recovery.owed.length > 0, mode: graceful-restart}
  - {fault: cut-link, target: edge/primary}
  - {wait: recovered}
  - {expect: bfd.down_count == 0, target: edge/transit}
expect:
  held: [P1, P2, P3, BFD]
  measurements:
    bfd_down_count: {max: 0}
    lost_probe_count: {max: 0}
    reroute_ms: {min: 90, max: 200}
