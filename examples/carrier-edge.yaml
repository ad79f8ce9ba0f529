# A carrier's edge router with the filters of the NLNOG BGP filter guide, RPKI, roles and blackholing.
# docs/policy.md explains it.
#
#   nsfr config check examples/carrier-edge.yaml
name: edge
as: 64500
router_id: 10.255.0.1
loopback: {ipv4: 10.255.0.1, ipv6: "2001:db8:ffff::1"}
isis: {net: 49.0001.0102.5500.0001.00}
rpki: {caches: ["10.200.0.5:3323", "10.200.0.6:3323"]}

interfaces:
  - {name: customer, card: 0, device: eth1, ipv4: 10.0.1.1/30, ipv6: "2001:db8:0:1::1/64"}
  - {name: peer, card: 1, device: eth2, ipv4: 10.0.2.1/30, ipv6: "2001:db8:0:2::1/64"}
  - {name: transit, card: 2, device: eth3, ipv4: 10.0.3.1/30, ipv6: "2001:db8:0:3::1/64"}
  - {name: core, card: 3, device: eth4, ipv4: 10.0.4.0/31, ipv6: "2001:db8:0:4::/127", isis: {metric: 10}}

# A role is what this router is to the neighbor.
peer_groups:
  customers:
    role: provider
    import: [blackhole, sanity, no-transit-leaks, from-customer]
    export: [hide-internal, accept]
    remove_private_as: true
    maximum_prefixes: {ipv4: 1000, ipv6: 100}
  peers:
    role: peer
    import: [sanity, no-small-prefixes, no-transit-leaks, from-peer, maintenance, accept]
    export: [hide-internal, own-and-customers]
    remove_private_as: true
    maximum_prefixes: {ipv4: 200000, ipv6: 50000, warning_percent: 90}
  transit:
    role: customer
    import: [sanity, no-small-prefixes, from-transit, maintenance, accept]
    export: [hide-internal, own-and-customers]
    remove_private_as: true
  internal: {as: 64500, update_source: loopback, families: [ipv4, ipv6], import: from-internal}

neighbors:
  - {address: 10.0.1.2, as: 64510, peer_group: customers, prefix_list: as64510, as_list: as64510, default_originate: true}
  - {address: "2001:db8:0:1::2", as: 64510, peer_group: customers, prefix_list: as64510, as_list: as64510}
  - {address: 10.0.2.2, as: 64502, peer_group: peers}
  - {address: "2001:db8:0:2::2", as: 64502, peer_group: peers}
  - {address: 10.0.3.2, as: 64503, peer_group: transit}
  - {address: "2001:db8:0:3::2", as: 64503, peer_group: transit}
  - {address: 10.255.0.2, peer_group: internal, description: route reflector}

routes:
  - {prefix: 198.51.100.0/24, discard: true, originate: true}

prefix_lists:
  # bgpq4 -j -A -4 -R 24 AS64510 > irr/as64510-ipv4.json, and likewise with -6 -R 48
  as64510: {file: [irr/as64510-ipv4.json, irr/as64510-ipv6.json]}
  own: [198.51.100.0/24]
  exchanges: [192.0.2.0/24 le 32] # the peering LANs
  # This example uses the ranges for documentation and benchmarks. A real router adds them:
  # 198.18.0.0/15, 198.51.100.0/24, 203.0.113.0/24, 2001:db8::/32 and 3fff::/20.
  bogons:
    - 0.0.0.0/0 le 7
    - 0.0.0.0/8 le 32
    - 10.0.0.0/8 le 32
    - 100.64.0.0/10 le 32
    - 127.0.0.0/8 le 32
    - 169.254.0.0/16 le 32
    - 172.16.0.0/12 le 32
    - 192.88.99.0/24 le 32
    - 192.168.0.0/16 le 32
    - 224.0.0.0/3 le 32
    - "::/0 le 15"
    - "::/3 le 128"
    - 2001:2::/48 le 128
    - 2001:10::/28 le 128
    - 2002::/16 le 128
    - 3ffe::/16 le 128
    - 4000::/2 le 128
    - 8000::/1 le 128

as_lists:
  as64510: {file: irr/as64510-asns.json} # bgpq4 -j -t AS64510
  # A real router adds the numbers for documentation, 64496-64511.
  bogons: [0, 23456, 64512-131071, 4200000000-4294967295]
  # These networks buy no transit, so they are behind no customer or peer. Omit the term for a peering with one of them.
  transit-free: [174, 701, 1299, 2914, 3257, 3320, 3356, 3491, 5511, 6453, 6461, 6762, 6830, 7018]

# Import policies tag each route: 64500:100 customer, 64500:200 peer, 64500:300 transit.
policies:
  # It comes first, because a host route is too long for its ROA and for the customer's list.
  blackhole:
    - name: own-host
      match: {communities: [blackhole], covered_by: $neighbor, origin_as_list: $neighbor, prefix_length: {ipv4: 32, ipv6: 128}}
      set: {next_hop: discard, local_preference: 300, remove_communities: ["64500:*"], add_communities: [no-export]}
      action: accept
  sanity:
    - {name: origin, match: {rpki: invalid}, action: reject}
    - {name: bogon-as, match: {as_list: bogons}, action: reject}
    - {name: bogon-prefix, match: {prefix_list: bogons}, action: reject}
    - {name: own-prefix, match: {covered_by: own}, action: reject}
    - {name: exchange, match: {prefix_list: exchanges}, action: reject}
    - {name: long-path, match: {as_path_length: {ge: 100}}, action: reject}
    # Other routers of the network trust these communities.
    - name: scrub
      set: {remove_communities: ["64500:100-999", blackhole], remove_large_communities: ["64500:0:*"]}
  no-small-prefixes:
    - {name: too-long, match: {prefix_length: {ipv4: 25-32, ipv6: 49-128}}, action: reject}
  no-transit-leaks:
    - {name: leak, match: {as_list: transit-free}, action: reject}
  from-customer:
    - name: maintenance
      match: {prefix_list: $neighbor, origin_as_list: $neighbor, communities: [graceful-shutdown]}
      set: {local_preference: 0, add_communities: ["64500:100"]}
      action: accept
    - name: registered
      match: {prefix_list: $neighbor, origin_as_list: $neighbor}
      set: {local_preference: 200, add_communities: ["64500:100"]}
      action: accept
    - {name: unregistered, action: reject}
  from-peer:
    - {name: tag, set: {local_preference: 150, add_communities: ["64500:200"]}}
  from-transit:
    - {name: tag, set: {local_preference: 80, add_communities: ["64500:300"]}}
  maintenance:
    - {name: graceful-shutdown, match: {communities: [graceful-shutdown]}, set: {local_preference: 0}}
  from-internal:
    - {name: blackhole, match: {communities: [blackhole]}, set: {next_hop: discard}}
    - action: accept
  hide-internal:
    - {name: scrub, set: {remove_large_communities: ["64500:0:*"], remove_extended_communities: ["rt:64500:*"]}}
  own-and-customers:
    - {name: own, match: {prefix_list: own}, action: accept}
    - {name: customer, match: {communities: ["64500:100"]}, action: accept}
