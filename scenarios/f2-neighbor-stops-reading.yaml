description: >-
  F2: a neighbor stops reading in the middle of a recovery and a burst. It delays no other neighbor,
  costs bounded memory, and gets the current table when it reads again.
seed: 9
topology:
  grace_period: 60s
  workload: {ipv4_prefixes: 100000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 6}
        - {name: blocked}
steps:
  - {churn: 20000, target: edge}
  - {fault: behavior, target: edge/transit-0, behavior: {routes_per_second: 50000}}
  - {fault: kill, target: edge/active}
  - {expect: neighbor.session_count == 2, target: edge/blocked, within: 3s, mode: graceful-restart}
  - {expect: neighbor.session_count == 1, target: edge/blocked, within: 3s, mode: nonstop-routing}
  - {fault: behavior, target: edge/blocked, behavior: {stop_reading: true}}
  - {expect: neighbor.synchronized == true, target: edge/transit, within: 10s}
  - {sleep: 5s}
  - {dump: now}
  - {expect: usage.peak_pss_bytes <= 512MiB, throughout: 5s}
  - {fault: heal, target: edge}
  - {wait: recovered}
  - {expect: neighbor.session_count == 2, mode: graceful-restart}
  - {expect: neighbor.session_count == 1, mode: nonstop-routing}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    recovered_change_count: {min: 100, mode: graceful-restart}
    reconnected_session_count: {max: 0, mode: nonstop-routing}
