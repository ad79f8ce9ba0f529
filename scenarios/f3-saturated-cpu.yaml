description: BFD stays Up, with the same discriminators, through two takeovers on two saturated cores.
seed: 31
router_cpu_count: 2
topology:
  workload: {ipv4_prefixes: 20000}
  routers:
    - {name: edge, neighbors: [{name: transit, count: 16}]}
probes: {flows: 32}
steps:
  - {save: bfd.local_discriminator, as: local}
  - {save: bfd.remote_discriminator, as: remote}
  - {churn: 1000}
  - repeat: 2
    steps:
      - {fault: saturate-cpu, target: edge}
      - {sleep: 2s}
      - {fault: kill, target: edge/active}
      - {sleep: 4s}
      - {fault: heal, target: edge}
      - {wait: recovered}
  - {expect: bfd.down_count == 0}
  - {expect: bfd.local_discriminator == $local}
  - {expect: bfd.remote_discriminator == $remote}
expect:
  held: [P1, P2, P3, BFD]
  measurements: {bfd_down_count: {max: 0}, lost_probe_count: {max: 0}}
