# One router under test, with a port on each of its eight cards, and a second
# router that is its helper.
grace_period: 20s
workload: {ipv4_prefixes: 10000}
routers:
  - name: subject
    neighbors: [{name: transit, count: 7}]
  - name: helper
    card_count: 2
    neighbors: [{name: transit, count: 2}]
links:
  - between: [subject, helper]
