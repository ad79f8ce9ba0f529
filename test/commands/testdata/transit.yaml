# Three links to edge.yaml.
name: transit
as: 64501
router_id: 192.0.2.2
chassis: {state_directory: state/transit, card_count: 3, fabric: "127.0.0.2:17900", api: "127.0.0.2:17800"}
ports:
  - name: first
    card: 0
    ipv4: {address: 192.0.2.2, peer: 192.0.2.1}
    transport: {local: "127.0.0.2:14000", remote: "127.0.0.1:14000"}
    bfd: {interval: 50ms, transport: {local: "127.0.0.2:13000", remote: "127.0.0.1:13000"}}
  - name: second
    card: 1
    ipv4: {address: 192.0.2.6, peer: 192.0.2.5}
    transport: {local: "127.0.0.2:14001", remote: "127.0.0.1:14001"}
    bfd: {interval: 50ms, transport: {local: "127.0.0.2:13001", remote: "127.0.0.1:13001"}}
  - name: third
    card: 2
    ipv4: {address: 192.0.2.10, peer: 192.0.2.9}
    transport: {local: "127.0.0.2:14002", remote: "127.0.0.1:14002"}
    bfd: {interval: 50ms, transport: {local: "127.0.0.2:13002", remote: "127.0.0.1:13002"}}
peer_groups:
  other: {as: 64500, import: inbound, export: accept}
neighbors:
  - {address: 192.0.2.1, peer_group: other, description: first, transport: {local: "127.0.0.2:10000", remote: "127.0.0.1:10000"}}
  - {address: 192.0.2.5, peer_group: other, description: second, transport: {local: "127.0.0.2:10001", remote: "127.0.0.1:10001"}}
  - {address: 192.0.2.9, peer_group: other, description: third, transport: {local: "127.0.0.2:10002", remote: "127.0.0.1:10002"}}
policies:
  inbound:
    - {set: {local_preference: 100}, action: accept}
routes:
  - {prefix: 203.0.113.0/25, discard: true, originate: true}
  - {prefix: 203.0.113.128/25, discard: true, originate: true}
#optional   - {prefix: 198.18.0.0/24, discard: true, originate: true}
