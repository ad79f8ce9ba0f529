# An edge router with one customer, one peer and one transit provider.
# docs/policy.md explains it.
#
#   nsfr config check examples/customer-peer-transit.yaml
as: 64500
router_id: 192.0.2.1

ports:
  - {name: customer, card: 0, ipv4: {address: 192.0.2.1, peer: 192.0.2.2}}
  - {name: peer, card: 1, ipv4: {address: 192.0.2.5, peer: 192.0.2.6}}
  - {name: transit, card: 2, ipv4: {address: 192.0.2.9, peer: 192.0.2.10}}

peer_groups:
  customers: {export: to-customer, maximum_prefixes: 1000}
  peers: {import: from-peer, export: to-peer, maximum_prefixes: 200000}
  transit: {import: from-transit, export: to-transit}

neighbors:
  - {address: 192.0.2.2, as: 64501, peer_group: customers, import: from-as64501}
  - {address: 192.0.2.6, as: 64502, peer_group: peers}
  - {address: 192.0.2.10, as: 64503, peer_group: transit}

routes:
  - {prefix: 198.51.100.0/24, discard: true, originate: true}

prefix_lists:
  own: [198.51.100.0/24]
  as64501: [203.0.113.0/24]
  unacceptable:
    - 0.0.0.0/0 # the default route
    - 0.0.0.0/0 ge 25 # too specific
    - 10.0.0.0/8 le 32
    - 172.16.0.0/12 le 32
    - 192.168.0.0/16 le 32
    - 198.51.100.0/24 le 32 # our own

# Import policies tag each route: 64500:100 customer, 64500:200 peer, 64500:300 transit.
policies:
  from-as64501:
    - set: {local_preference: 200, add_communities: ["64500:100"]}
    - match: {communities: ["64500:80"]} # the customer marks a backup route
      set: {local_preference: 70}
    - match: {prefix_list: as64501, as_path: "^64501(_64501)*$"}
      action: accept

  from-peer:
    - match: {prefix_list: unacceptable}
      action: reject
    - match: {as_path: _64503_} # a leak of our provider's routes
      action: reject
    - set: {local_preference: 150, remove_communities: ["64500:100"], add_communities: ["64500:200"]}
      action: accept

  from-transit:
    - match: {prefix_list: unacceptable}
      action: reject
    - set: {local_preference: 80, remove_communities: ["64500:100"], add_communities: ["64500:300"]}
      action: accept

  to-customer:
    - action: accept

  to-peer:
    - match: {prefix_list: own}
      action: accept
    - match: {communities: ["64500:100"]}
      action: accept

  to-transit:
    - match: {large_communities: ["64500:2:64503"]} # the customer requests prepending
      set: {prepend: 2}
    - match: {prefix_list: own}
      action: accept
    - match: {communities: ["64500:100"]}
      action: accept
