as: 64500
router_id: 192.0.2.1
chassis: {state_directory: state/released, card_count: 1, fabric: "127.1.0.7:17900", api: "127.1.0.7:17800"}
ports:
  - name: uplink
    ipv4: {address: 192.0.2.1, peer: 192.0.2.2}
    transport: {local: "127.1.0.7:14754", remote: "127.1.0.8:14754"}
    bfd: {disabled: true}
neighbors:
  - address: 192.0.2.2
    as: 64501
    import: accept
    export: customers
    maximum_prefixes: 0
    transport: {local: "127.1.0.7:10179", remote: "127.1.0.8:10179"}
routes:
  - {prefix: 198.51.100.0/24, discard: true, originate: true}
  - {prefix: 203.0.113.0/24, discard: true, originate: true}
prefix_lists:
  own: [198.51.100.0/24]
policies:
  customers:
    - {match: {prefix_list: own}, action: accept}
    - {match: {communities: []}, action: accept}
    - {match: {as_path: "[= * 64999 * =]"}, action: accept}
