# One router under test, with a neighbor on each of its eight cards. It opens the connections to "dialed"
# and to the router "west". "dialing" and the router "east" open theirs.
grace_period: 20s
workload: {ipv4_prefixes: 50000, ipv6_prefixes: 5000, single_homed_fraction: 0.2}
routers:
  - name: subject
    neighbors:
      - {name: dialed, count: 4}
      - {name: dialing, count: 4, passive: true}
  - {name: west, card_count: 2, neighbors: [{name: peer, feed: {fraction: 0.1}}]}
  - {name: east, card_count: 2, neighbors: [{name: peer, feed: {fraction: 0.1}}]}
links:
  - {between: [subject, west], peering: {west: {passive: true}}}
  - {between: [subject, east], peering: {subject: {passive: true}}}
