description: >-
  A router whose standby loses paths that are neither best nor backup has correct cards after a takeover,
  but not the Adj-RIBs-In of a cold start, which violates P3.
seed: 44
nonstop_routing: true
topology:
  grace_period: 30s
  workload: {ipv4_prefixes: 5000, single_homed_fraction: 0.0001}
  policies:
    last-resort: [{set: {local_preference: 10}, action: accept}]
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: spare, import: last-resort}
        - {name: transit, count: 7}
steps:
  - {fault: failpoint, target: edge/processors, value: lose-standby-path}
  - {fault: kill, target: edge/standby}
  - {wait: recovered}
  - {wait: protected}
  - {fault: kill, target: edge/active}
  - {wait: recovered}
expect:
  violated: [P3]
  held: [P1, P2, P4, BFD, Advertisements]
  measurements:
    fib_mismatch_count: {max: 0}
    wrong_path_count: {min: 1}
