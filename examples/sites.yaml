# Three machines, for faults of whole machines and of the network between them.
# Machines 0 and 1 each have one reflector and its two edge routers. Machine 2
# has the second reflector of both.
name: sites
machine_count: 3
machine_link_mbps: 80
always_compare_med: true
workload: {seed: 3, ipv4_prefixes: 1000000}
routers:
  - {name: west-core, as: 64500, machine: 0}
  - {name: east-core, as: 64500, machine: 1}
  - {name: backup-0, as: 64500, machine: 2}
  - {name: backup-1, as: 64500, machine: 2}
  - name: west-0
    as: 64500
    machine: 0
    neighbors: &neighbors
      - {name: transit, count: 4}
      - {name: peer, count: 54, feed: {fraction: 0.01}}
  - {name: west-1, as: 64500, machine: 0, neighbors: *neighbors}
  - {name: east-0, as: 64500, machine: 1, neighbors: *neighbors}
  - {name: east-1, as: 64500, machine: 1, neighbors: *neighbors}
links:
  - {between: [backup-0, backup-1]}
  - {between: [backup-0, east-core]}
  - {between: [backup-0, west-core]}
  - {between: [backup-1, east-core]}
  - {between: [backup-1, west-core]}
  - {between: [west-core, east-core]}
  - {between: [west-core, west-0], reflector: west-core}
  - {between: [backup-0, west-0], reflector: backup-0}
  - {between: [backup-0, west-1], reflector: backup-0}
  - {between: [west-core, west-1], reflector: west-core}
  - {between: [east-core, east-0], reflector: east-core}
  - {between: [backup-1, east-0], reflector: backup-1}
  - {between: [backup-1, east-1], reflector: backup-1}
  - {between: [east-core, east-1], reflector: east-core}
