description: >-
  F2: sixty neighbors with a 3 s hold time resend their tables at once, one prefix for each UPDATE,
  during a burst. No hold timer expires. scenarios/long has the same with 1M prefixes on 2 cores.
seed: 5
topology:
  grace_period: 120s
  workload: {ipv4_prefixes: 50000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 60, feed: {style: unpacked}, hold_time: 3s}
steps:
  - {churn: 5000, target: edge}
  - {sleep: 2s}
  - {fault: kill, target: edge/active}
  - {fault: withdraw, target: edge, value: 1000}
  - {wait: recovered, timeout: 110s}
  - {sleep: 5s}
  - {dump: now}
  - {expect: session.flap_count == 0}
  - {expect: usage.peak_pss_bytes <= 1GiB}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    recovered_change_count: {min: 100, mode: graceful-restart}
    reconnected_session_count: {max: 0, mode: nonstop-routing}
