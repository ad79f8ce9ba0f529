description: >-
  A router whose cards flush their tables when they lose the processor violates P1.
seed: 34
topology:
  grace_period: 4s
  workload: {ipv4_prefixes: 5000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: transit, count: 8}
steps:
  - {fault: failpoint, target: edge/cards, value: flush-fib-on-processor-loss}
  - {fault: behavior, target: edge/transit, behavior: {reconnect_delay: 500ms}}
  - {fault: kill, target: edge/active}
  - {wait: recovered}
expect:
  violated: [P1]
  held: [P3, P4, BFD]
