description: >-
  F2: one neighbor lacks graceful restart and another has an empty table. An idle timeout stands in
  for the missing End-of-RIB, well before the grace period ends.
seed: 12
topology:
  grace_period: 12s
  workload: {ipv4_prefixes: 20000}
  routers:
    - name: edge
      as: 64500
      neighbors:
        - {name: legacy, behavior: {no_graceful_restart: true}}
        - {name: empty, feed: {empty: true}}
        - {name: transit, count: 6}
steps:
  - {churn: 2000, target: edge}
  # Otherwise every table can be resent before the withdrawals begin.
  - {fault: behavior, target: edge/transit-5, behavior: {reconnect_delay: 200ms}, mode: graceful-restart}
  - {fault: kill, target: edge/active}
  - {fault: withdraw, target: edge, value: 1000}
  - {wait: recovered, timeout: 8s}
  - {sleep: 1s}
expect:
  held: [P1, P2, P3, BFD, Advertisements]
  measurements:
    lost_probe_count: {max: 0}
    expiry_count: {max: 0}
    recovered_change_count: {min: 100, mode: graceful-restart}
    # The 5 s limit of P3, minus the reconnect_delay of transit-5 and a margin of 50 ms.
    convergence_seconds: {max: 4.75, mode: graceful-restart}
    reconnected_session_count: {max: 0, mode: nonstop-routing}
