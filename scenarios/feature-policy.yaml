description: >-
  Every kind of policy match and action through a takeover, then a policy change in the middle of a
  second recovery. The transit neighbors share an AS, so their MEDs are compared.
seed: 32
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 20000, ipv6_prefixes: 5000}
  prefix_lists:
    routable: [0.0.0.0/0 ge 8 le 24, 2000::/3 ge 16 le 48]
    preferred: [64.0.0.0/2 ge 16 le 22]
  policies:
    from-customer:
      - {match: {communities: ['64496:300']}, set: {add_communities: [no-export]}}
      - match: {prefix_list: routable}
        set: {local_preference: 200, add_communities: ['64500:100'], add_large_communities: ['64500:1:1']}
        action: accept
    from-peer:
      - {match: {as_path: '_2[0-9]{4}$'}, action: reject}
      - {match: {prefix_list: preferred}, set: {local_preference: 150}}
      - {set: {prepend: 1, med: 5}, action: accept}
    from-transit:
      - {match: {communities: ['64496:80']}, set: {local_preference: 80, remove_communities: ['64496:80']}}
      - {match: {prefix_list: routable}, action: accept}
    to-upstream:
      - match: {large_communities: ['64500:1:1']}
        set: {med: 10, prepend: 2, remove_large_communities: ['64500:1:1']}
        action: accept
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: customer, count: 2, feed: {fraction: 0.1, preference: 200}, import: from-customer}
        - {name: peer, count: 2, feed: {fraction: 0.5}, import: from-peer, export: to-upstream}
        - {name: transit, count: 4, as: 64510, import: from-transit, export: to-upstream}
steps:
  - {churn: 2000, target: edge}
  - {fault: kill, target: edge/active}
  - {fault: withdraw, target: edge, value: 500}
  - {wait: recovered}
  - {dump: converged}
  - {fault: behavior, target: edge/transit-0, behavior: {routes_per_second: 6000}}
  - {fault: kill, target: edge/active}
  - fault: commit
    target: edge
    config:
      prefix_lists: {preferred: [128.0.0.0/2 ge 20 le 24]}
      sessions: [{ports: peer-0, export: accept}]
  - {expect: redundancy.recovery.in_progress == true, mode: graceful-restart}
  - {wait: recovered}
  - {expect: neighbor.session_count == 3, mode: graceful-restart}
  - {expect: neighbor.session_count == 1, mode: nonstop-routing}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    recovered_change_count: {min: 100, mode: graceful-restart}
