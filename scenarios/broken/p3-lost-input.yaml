description: >-
  A router whose standby loses the UPDATEs of continued sessions installs withdrawn routes after a
  takeover, which violates P3.
seed: 42
nonstop_routing: true
topology:
  grace_period: 30s
  workload: {ipv4_prefixes: 5000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 8}
steps:
  - {wait: protected}
  - {fault: failpoint, target: edge/standby, value: lose-input-message}
  - {fault: withdraw, target: edge, value: 1}
  - {wait: quiet}
  - {fault: heal, target: edge}
  - {fault: kill, target: edge/active}
  - {wait: recovered}
expect:
  violated: [P3]
  held: [P4, BFD]
  measurements:
    reconnected_session_count: {max: 0}
    wrong_path_count: {min: 1}
