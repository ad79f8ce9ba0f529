description: >-
  A neighbor restarts and resends its table without End-of-RIB. The router then loses both processors,
  early in the grace period. At the neighbor's deadline its cards keep the refreshed routes.
seed: 140
topology:
  grace_period: 8s
  workload: {ipv4_prefixes: 20000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: restarter}
        - {name: transit, count: 3, feed: {fraction: 0.2}}
steps:
  - {save: card.ipv4_prefix_count, target: edge/cards, as: before}
  - {fault: behavior, target: edge/restarter, behavior: {omit_end_of_rib: true}}
  - {fault: restart-neighbor, target: edge/restarter}
  - {sleep: 3s}
  - {fault: stop, target: edge/processors}
  - {expect: card.ipv4_prefix_count == $before, target: edge/cards, throughout: 7s}
  - {fault: heal, target: edge}
  - {fault: restart-neighbor, target: edge/restarter}
  - {wait: recovered}
expect:
  held: [P3, BFD]
