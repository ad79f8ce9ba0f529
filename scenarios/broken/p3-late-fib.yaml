description: >-
  A router that withholds every FIB batch for 8 s after a takeover, and reports its cards as converged
  meanwhile, violates P3. No step asks for the dump at the deadline.
seed: 39
topology:
  grace_period: 30s
  workload: {ipv4_prefixes: 5000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 8}
steps:
  - {fault: failpoint, target: edge/processors, value: withhold-fib-batches}
  - {wait: protected}
  - {fault: kill, target: edge/active}
  - {fault: withdraw, target: edge, value: 500}
  - {wait: quiet}
expect:
  violated: [P3]
  held: [P4, BFD]
  measurements:
    recovery_seconds: {min: 5}
