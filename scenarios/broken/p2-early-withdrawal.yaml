description: >-
  A peer gets customer routes only. In a takeover, one customer returns without some prefixes, and the
  other resends them 1 s later. A router that withdraws them from the peer meanwhile violates P2.
seed: 49
nonstop_routing: false
topology:
  grace_period: 60s
  workload: {ipv4_prefixes: 5000}
  policies:
    first-customer: [{set: {local_preference: 400, add_communities: ["64500:100"]}, action: accept}]
    second-customer: [{set: {local_preference: 300, add_communities: ["64500:100"]}, action: accept}]
    customer-routes: [{match: {communities: ["64500:100"]}, action: accept}]
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: first, import: first-customer}
        - {name: second, import: second-customer}
        - {name: transit, export: customer-routes}
        - {name: peer, export: customer-routes, feed: {empty: true}}
steps:
  - {fault: failpoint, target: edge/processors, value: discard-standby-tables}
  - {fault: failpoint, target: edge/processors, value: release-withdrawals-early}
  - {fault: behavior, target: edge/second, behavior: {reconnect_delay: 1s}}
  - {fault: kill, target: edge/active}
  - {sleep: 300ms}
  - {fault: withdraw, target: edge, value: 2000}
  - {wait: recovered}
expect:
  violated: [P2]
  held: [P3, P4, BFD]
  measurements:
    withdrawn_route_count: {min: 1}
