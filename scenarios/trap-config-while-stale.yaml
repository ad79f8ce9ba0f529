description: >-
  While two neighbors restart, one's import policy changes and the other is removed. A third loses
  BFD. All three lose their stale routes at once.
seed: 28
topology:
  grace_period: 30s
  workload: {ipv4_prefixes: 20000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: filtered}
        - {name: removed}
        - {name: cut}
        - {name: monitor, count: 2, feed: {fraction: 0.5}}
steps:
  - {fault: restart-neighbor, target: 'edge/filtered,removed,cut', for: 6s}
  - {expect: session.state == Restarting, target: 'edge/filtered,removed,cut', within: 1s}
  - {expect: card.ipv4_prefix_count > 19000, target: edge/cards}
  - fault: commit
    target: edge
    config:
      sessions:
        - {ports: filtered, import: reject}
        - {ports: removed, removed: true}
  - {fault: cut-link, target: edge/cut}
  - {expect: card.ipv4_prefix_count < 17000, target: edge/cards, within: 2s}
  - {fault: kill, target: edge/active}
  - {sleep: 6s}
  - {wait: recovered}
expect:
  held: [P2, P3, Advertisements]
