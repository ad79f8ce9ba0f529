description: >-
  F2: sixty neighbors resend 1M prefixes each to a router on 2 cores, during a burst.
seed: 6
topology:
  grace_period: 120s
  workload: {ipv4_prefixes: 1000000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 60, feed: {style: mixed}, hold_time: 9s}
router_cpu_count: 2
probes: {flows: 64, singles_per_second: 1000}
steps:
  - {churn: 20000, target: edge}
  - {sleep: 2s}
  - {fault: kill, target: edge/active}
  - {fault: withdraw, target: edge, value: 1000}
  - {wait: recovered, timeout: 110s}
  - {sleep: 5s}
  - {dump: now}
  - {expect: session.flap_count == 0}
  - {expect: usage.peak_pss_bytes <= 2GiB}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    recovered_change_count: {min: 100, mode: graceful-restart}
    reconnected_session_count: {max: 0, mode: nonstop-routing}
