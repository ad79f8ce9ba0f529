description: A BFD failure after the loss of the TCP connection ends helper mode at once, long before the grace period ends.
seed: 35
topology:
  workload: {ipv4_prefixes: 5000}
  routers:
    - {name: restarter, neighbors: [{name: transit, count: 2}]}
    - {name: helper, neighbors: [{name: customer, count: 2, feed: {fraction: 0.1}}]}
  links:
    - {between: [restarter, helper]}
steps:
  - {fault: stop, target: restarter/processors}
  - {expect: session.state == Restarting, target: helper/restarter, within: 5s, throughout: 1s}
  - {expect: card.ipv4_prefix_count >= 5000, target: helper}
  - {fault: cut-link, target: helper/restarter, one_way: true}
  - {expect: session.state != Restarting, target: helper/restarter, within: 1s}
  - {expect: card.ipv4_prefix_count < 2500, target: helper, within: 1s}
  - {fault: heal, target: "helper,restarter"}
  - {wait: recovered}
  - {expect: bfd.down_count == 1, target: helper/restarter}
expect:
  held: [P3, BFD]
  measurements: {bfd_down_count: {max: 0}}
