description: With both processors dead, the cards detect a link cut and use the backup ports by themselves.
seed: 34
topology:
  workload: {ipv4_prefixes: 20000}
  policies:
    prefer: [{set: {local_preference: 200}, action: accept}]
  routers:
    - name: edge
      neighbors:
        - {name: primary, feed: {preference: 200}, import: prefer}
        - {name: transit, count: 7}
probes: {flows: 32}
steps:
  - {fault: stop, target: edge/processors}
  # This exceeds the time after which a card that alone lacks a processor signals Down.
  - {expect: bfd.state == Up, throughout: 5s}
  - {fault: cut-link, target: edge/primary}
  - {expect: bfd.state == Down, target: edge/primary, within: 1s}
  - {sleep: 1s}
  - {fault: heal, target: edge, value: stop}
  - {wait: recovered}
  - {expect: bfd.down_count == 0, target: edge/transit}
expect:
  held: [P2, P3, BFD]
  measurements:
    bfd_down_count: {max: 0}
    reroute_ms: {min: 90, max: 200}
