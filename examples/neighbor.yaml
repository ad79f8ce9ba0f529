# The other end of the link of examples/router.yaml.
name: transit-1
as: 64501
router_id: 192.0.2.2

chassis:
  state_directory: state/transit-1
  fabric: 127.0.0.2:17900
  api: 127.0.0.2:17800

ports:
  - name: customer
    card: 0
    ipv4: {address: 192.0.2.2, peer: 192.0.2.1}
    ipv6: {address: "2001:db8::2", peer: "2001:db8::1"}
    transport: {local: "127.0.0.2:14754", remote: "127.0.0.1:14754"}
    bfd:
      transport: {local: "127.0.0.2:13784", remote: "127.0.0.1:13784"}

neighbors:
  - address: 192.0.2.1
    as: 64500
    families: [ipv4, ipv6]
    import: accept
    export: accept
    transport: {local: "127.0.0.2:10179", remote: "127.0.0.1:10179"}

routes:
  - {prefix: 203.0.113.0/24, discard: true, originate: true}
  - {prefix: 10.1.0.0/16, discard: true, originate: true} # edge-1 rejects it
  - {prefix: "2001:db8:200::/48", discard: true, originate: true}
