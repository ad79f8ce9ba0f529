#!/bin/bash
# Builds the network of docs/tutorial.md, and opens a shell on its new router.
source "$(dirname "$0")/common.sh"

add_nodes client customer core border server
connect_router eth1 core eth1 10.0.1.0/31
connect_router eth2 customer eth0 192.0.2.2/30
connect_nodes core eth0 10.0.0.0/31 border eth0 10.0.0.1/31
connect_nodes customer eth1 203.0.113.1/24 client eth0 203.0.113.10/24
connect_nodes border eth1 198.51.100.1/24 server eth0 198.51.100.10/24
add_addresses core lo 10.255.0.1/32
add_addresses border lo 10.255.0.2/32
on client ip route add default via 203.0.113.1
on server ip route add default via 198.51.100.1

# print_backbone_config ROUTER_NUMBER ends inside "router bgp".
print_backbone_config() {
	cat <<END
router isis 1
 is-type level-2-only
 lsp-gen-interval 1
 net 49.0001.0000.0000.000$1.00
interface lo
 ip router isis 1
 isis passive
interface eth0
 ip router isis 1
 isis network point-to-point
router bgp 64500
 bgp router-id 10.255.0.$1
 timers bgp 30 90
END
}

start_frr core bfdd isisd bgpd <<END
$(print_backbone_config 1)
 neighbor clients peer-group
 neighbor clients remote-as 64500
 neighbor clients update-source lo
 neighbor 10.255.0.2 peer-group clients
 address-family ipv4 unicast
  neighbor clients route-reflector-client
END

start_frr border isisd bgpd <<END
$(print_backbone_config 2)
 neighbor 10.255.0.1 remote-as 64500
 neighbor 10.255.0.1 update-source lo
 neighbor 10.255.0.1 timers connect 1
 address-family ipv4 unicast
  network 198.51.100.0/24
END

start_frr customer bgpd <<END
router bgp 64510
 no bgp ebgp-requires-policy
 neighbor 192.0.2.1 remote-as 64500
 address-family ipv4 unicast
  network 203.0.113.0/24
END

open_shell edge
