description: >-
  Thirty links with full tables fail at once and return, during a burst, on a router with one core.
  Their sessions do not wait for the selection that the failure caused.
seed: 38
router_cpu_count: 1
topology:
  workload: {ipv4_prefixes: 1000000}
  policies:
    prefer: [{set: {local_preference: 200}, action: accept}]
  routers:
    - name: edge
      neighbors:
        - {name: primary, count: 30, feed: {preference: 200}, import: prefer}
        - {name: transit, count: 27}
probes: {flows: 8}
config_writers: {count: 1, interval: 1s}
steps:
  - {churn: 20000}
  - {sleep: 1s}
  - {fault: cut-link, target: edge/primary, for: 500ms}
  - {expect: session.flap_count == 1, target: edge/primary, within: 3s}
  - {expect: session.state == Established, within: 5s}
  - {wait: recovered}
  - {expect: session.flap_count == 0, target: edge/transit}
expect:
  held: [BFD, Advertisements]
