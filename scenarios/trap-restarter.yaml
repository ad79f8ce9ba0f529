description: >-
  A takeover among neighbors that behave as other implementations do: one connects late, one accepts
  and closes connections for 5 s, one always sets the R bit, one returns the router's own routes, and
  one lacks the N bit. Each gets R=1 and F=1, and recovery ends within a second of the last one
  accepting.
seed: 24
nonstop_routing: false
topology:
  grace_period: 20s
  workload: {ipv4_prefixes: 20000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: late, behavior: {reconnect_delay: 3s}}
        - {name: closing, behavior: {accept_and_close: 5s}}
        - {name: restarted, behavior: {always_restart_bit: true, routes_per_second: 10000}}
        - {name: echo, feed: {fraction: 0.5}, behavior: {echo_routes: true}}
        - {name: plain, behavior: {no_notification_bit: true}}
        - {name: transit, count: 3}
steps:
  - {churn: 2000, target: edge}
  - {fault: kill, target: edge/active}
  - {fault: withdraw, target: edge, value: 1000}
  - {sleep: 2s}
  - {dump: now}
  - {expect: neighbor.established == true, within: 4s}
  - {wait: recovered}
  - {expect: neighbor.session_count == 2}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    recovered_change_count: {min: 100}
