description: BFD stays Up while a helper, which holds a restarter's stale routes, loses its own processor in four ways.
seed: 32
topology:
  grace_period: 60s
  workload: {ipv4_prefixes: 5000}
  routers:
    - {name: restarter, neighbors: [{name: transit, count: 2}]}
    - {name: helper, neighbors: [{name: customer, count: 2, feed: {fraction: 0.1}}]}
  links:
    - {between: [restarter, helper]}
steps:
  - {save: bfd.local_discriminator, as: local}
  - {fault: stop, target: restarter/processors}
  - {expect: session.state == Restarting, target: helper/restarter, within: 5s}
  # An unforced one is refused until the standby has the stale paths.
  - {expect: redundancy.ready == true, target: helper, within: 1s}
  - {fault: switchover, target: helper}
  - {expect: bfd.state == Up, throughout: 1s}
  - {fault: heal, target: restarter}
  - {wait: recovered}

  - {fault: stop, target: restarter/processors}
  - {expect: session.state == Restarting, target: helper/restarter, within: 5s}
  - {fault: switchover, target: helper, value: force}
  - {expect: bfd.state == Up, throughout: 1s}
  - {fault: heal, target: restarter}
  - {wait: recovered}

  - {fault: stop, target: restarter/processors}
  - {expect: session.state == Restarting, target: helper/restarter, within: 5s}
  - {fault: kill, target: helper/active}
  - {expect: bfd.state == Up, throughout: 1s}
  - {fault: heal, target: restarter}
  - {wait: recovered}

  - {fault: stop, target: restarter/processors}
  - {expect: session.state == Restarting, target: helper/restarter, within: 5s}
  - {fault: pause, target: helper/active, for: 2s}
  - {expect: bfd.state == Up, throughout: 3s}
  - {fault: heal, target: restarter}
  - {wait: recovered}

  - {expect: bfd.down_count == 0}
  - {expect: bfd.local_discriminator == $local}
expect:
  held: [P1, P2, P3, BFD]
  measurements: {bfd_down_count: {max: 0}, lost_probe_count: {max: 0}}
