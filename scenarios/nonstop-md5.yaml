description: >-
  Sessions with TCP MD5 and TTL security, to emulated neighbors and between two routers, continue
  through two kills.
seed: 121
nonstop_routing: true
topology:
  workload: {ipv4_prefixes: 20000}
  routers:
    - name: subject
      neighbors:
        - {name: dialed, count: 2, password: first-key, ttl_security: true}
        - {name: dialing, count: 2, password: second-key, ttl_security: true, passive: true}
    - {name: west, card_count: 2, neighbors: [{name: peer, feed: {fraction: 0.1}}]}
  links:
    - {between: [subject, west], peering: {subject: {password: third-key}, west: {password: third-key}}}
steps:
  - {churn: 2000, target: subject}
  - repeat: 2
    steps:
      - {fault: kill, target: subject/active}
      - {wait: recovered}
  - {expect: neighbor.session_count == 1}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements: {lost_probe_count: {max: 0}, reconnected_session_count: {max: 0}}
