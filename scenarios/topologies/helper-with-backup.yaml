# The observer learns everything from the helper, which prefers the restarter and has a backup for half of its routes.
grace_period: 8s
workload: {ipv4_prefixes: 10000}
routers:
  - name: helper
    neighbors:
      - {name: restarter, feed: {preference: 300}}
      - {name: backup, feed: {fraction: 0.5, preference: 100}}
  - {name: observer}
links:
  - between: [helper, observer]
