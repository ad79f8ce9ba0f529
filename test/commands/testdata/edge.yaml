# Two links to transit.yaml. A script can enable the third.
name: edge
as: 64500
router_id: 192.0.2.1
chassis: {state_directory: state/edge, card_count: 3, fabric: "127.0.0.1:17900", api: "127.0.0.1:17800"}
ports:
  - name: first
    card: 0
    ipv4: {address: 192.0.2.1, peer: 192.0.2.2}
    transport: {local: "127.0.0.1:14000", remote: "127.0.0.2:14000"}
    bfd: {interval: 50ms, transport: {local: "127.0.0.1:13000", remote: "127.0.0.2:13000"}}
  - name: second
    card: 1
    ipv4: {address: 192.0.2.5, peer: 192.0.2.6}
    transport: {local: "127.0.0.1:14001", remote: "127.0.0.2:14001"}
    bfd: {interval: 50ms, transport: {local: "127.0.0.1:13001", remote: "127.0.0.2:13001"}}
#optional   - name: third
#optional     card: 2
#optional     ipv4: {address: 192.0.2.9, peer: 192.0.2.10}
#optional     transport: {local: "127.0.0.1:14002", remote: "127.0.0.2:14002"}
#optional     bfd: {interval: 50ms, transport: {local: "127.0.0.1:13002", remote: "127.0.0.2:13002"}}
peer_groups:
  other: {as: 64501, import: inbound, export: accept}
neighbors:
  - {address: 192.0.2.2, peer_group: other, description: first, transport: {local: "127.0.0.1:10000", remote: "127.0.0.2:10000"}}
  - {address: 192.0.2.6, peer_group: other, description: second, transport: {local: "127.0.0.1:10001", remote: "127.0.0.2:10001"}}
#optional   - {address: 192.0.2.10, peer_group: other, description: third, transport: {local: "127.0.0.1:10002", remote: "127.0.0.2:10002"}}
policies:
  inbound:
    - {set: {local_preference: 100}, action: accept}
routes:
  - {prefix: 198.51.100.0/24, discard: true, originate: true}
