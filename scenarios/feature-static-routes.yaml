description: >-
  Static, discard and originated routes survive a takeover's sweep and the end of the grace period. A
  static route follows the state of its port.
seed: 33
topology:
  grace_period: 6s
  workload: {ipv4_prefixes: 5000, ipv6_prefixes: 1000}
  routers:
    - name: edge
      neighbors: [{name: peer, count: 2, feed: {fraction: 0.5}}]
      routes:
        - {prefix: 192.0.2.0/24, originate: true}
        - {prefix: '2001:db8::/32', originate: true}
        - {prefix: 198.51.100.0/24, port: peer-0, originate: true}
        - {prefix: 198.51.100.128/25, discard: true}
        - {prefix: 203.0.113.0/24, discard: true, originate: true}
        - {prefix: 0.0.0.0/0, port: peer-1}
    - {name: upstream, neighbors: [{name: peer, count: 2, feed: {fraction: 0.5}}]}
  links:
    - between: [edge, upstream]
probes: {flows: 41, singles_per_second: 200}
steps:
  - {fault: kill, target: edge/active}
  - {fault: withdraw, target: edge, value: 500}
  - {wait: recovered}
  - {dump: converged}
  - {fault: stop, target: edge/standby}
  - {fault: stop, target: edge/active}
  - {expect: card.ipv4_prefix_count == 5, target: edge/cards, within: 8s}
  # The helpers' grace period started when the cards closed the connections, 1 s after the loss.
  - {sleep: 1s, mode: nonstop-routing}
  - {fault: heal, target: edge}
  - {wait: recovered}
  - {fault: cut-link, target: edge/peer-0}
  - {sleep: 1s}
expect:
  held: [P1, P2, P3, P5, BFD]
