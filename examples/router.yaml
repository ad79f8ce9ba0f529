# A router that runs without root: every socket is on loopback.
# examples/neighbor.yaml is the other end of its link.
#
#   nsfr router --config examples/router.yaml
#   nsfr show bgp summary --config examples/router.yaml
name: edge-1
as: 64500
router_id: 192.0.2.1

chassis:
  state_directory: state/edge-1 # relative to this file
  fabric: 127.0.0.1:17900 # ten consecutive ports, one for each process
  api: 127.0.0.1:17800

ports:
  - name: uplink
    card: 0
    ipv4: {address: 192.0.2.1, peer: 192.0.2.2}
    ipv6: {address: "2001:db8::1", peer: "2001:db8::2"}
    # On a real link, omit each transport: it defaults to the link addresses
    # with the standard port numbers.
    transport: {local: "127.0.0.1:14754", remote: "127.0.0.2:14754"}
    bfd:
      interval: 50ms
      transport: {local: "127.0.0.1:13784", remote: "127.0.0.2:13784"}

neighbors:
  - address: 192.0.2.2
    as: 64501
    description: transit
    families: [ipv4, ipv6]
    import: from-transit
    export: own-prefixes
    transport: {local: "127.0.0.1:10179", remote: "127.0.0.2:10179"}

routes:
  - {prefix: 198.51.100.0/24, discard: true, originate: true}
  - {prefix: "2001:db8:100::/48", discard: true, originate: true}

prefix_lists:
  own: [198.51.100.0/24, "2001:db8:100::/48"]
  private: [10.0.0.0/8 le 32, 172.16.0.0/12 le 32, 192.168.0.0/16 le 32]

policies:
  from-transit:
    - match: {prefix_list: private}
      action: reject
    - set: {local_preference: 80, add_communities: ["64500:300"]}
      action: accept
  own-prefixes:
    - match: {prefix_list: own}
      action: accept
