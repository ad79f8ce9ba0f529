#!/bin/bash
# Starts the router of examples/carrier-edge.yaml among FRR routers, and opens a shell on it in which to practice the runbooks.
#
#   customer, AS 64510 --- eth1 +------+ eth2 --- peer, AS 64502, with 203.0.113.7
#     with 198.18.1.1           |      |            |
#   core (reflector) ----- eth4 | edge | eth3 --- transit, AS 64503
#                               |      |
#   as64511 -------------- eth5 +------+ eth6 --- exchange: route-server, member (AS 64506) and other-member (AS 64507)
#
# eth5 and eth6 are cabled, but not in the router's config.
source "$(dirname "$0")/common.sh"

add_nodes customer peer transit core as64511 exchange route-server member other-member
connect_router eth1 customer eth0 10.0.1.2/30 2001:db8:0:1::2/64
connect_router eth2 peer eth0 10.0.2.2/30 2001:db8:0:2::2/64
connect_router eth3 transit eth0 10.0.3.2/30 2001:db8:0:3::2/64
connect_router eth4 core eth0 10.0.4.1/31 2001:db8:0:4::1/127
connect_router eth5 as64511 eth0 10.0.5.2/30 2001:db8:0:5::2/64
connect_router eth6 exchange edge
connect_nodes peer eth1 10.0.6.1/30 transit eth1 10.0.6.2/30

on exchange ip link add lan up type bridge mcast_snooping 0
on exchange ip link set edge master lan
for entry in route-server:1 member:20 other-member:30; do
	node=${entry%:*} host=${entry#*:}
	on exchange ip link add "$node" up master lan type veth peer name eth0 netns "$node"
	add_addresses "$node" eth0 "192.0.2.$host/24" "2001:db8:f::$host/64"
done

# start_speaker NODE AS IPV4_HOST IPV6_HOST NEIGHBOR_ADDRESS:AS... announces the /24 and the /48 of two addresses of the node.
start_speaker() {
	add_addresses "$1" lo "$3/24" "$4/48"
	{
		printf 'router bgp %s\n bgp router-id %s\n no bgp ebgp-requires-policy\n no bgp default ipv4-unicast\n' "$2" "$3"
		printf ' address-family ipv4\n  network %s\n address-family ipv6\n  network %s\n' "${3%.*}.0/24" "${4%:*}:/48"
		print_neighbors "$2" "" "${@:5}"
	} | start_frr "$1" bgpd
}

# print_neighbors LOCAL_AS SETTING NEIGHBOR_ADDRESS:AS... gives each session the family of its address.
print_neighbors() {
	for entry in "${@:3}"; do
		address=${entry%:*} family=ipv4
		[[ $address != *:* ]] || family=ipv6
		printf 'router bgp %s\n neighbor %s remote-as %s\n neighbor %s timers connect 1\n' "$1" "$address" "${entry##*:}" "$address"
		printf ' address-family %s\n  neighbor %s activate\n' $family "$address"
		[ -z "$2" ] || echo "  neighbor $address $2"
	done
}

start_speaker customer 64510 198.18.1.1 2001:db8:1000::1 10.0.1.1:64500 2001:db8:0:1::1:64500
start_speaker peer 64502 203.0.113.7 2001:db8:200::1 10.0.2.1:64500 2001:db8:0:2::1:64500 10.0.6.2:64503
start_speaker transit 64503 198.19.3.1 2001:db8:300::1 10.0.3.1:64500 2001:db8:0:3::1:64500 10.0.6.1:64502
start_speaker as64511 64511 198.19.11.1 2001:db8:2000::1 10.0.5.1:64500 2001:db8:0:5::1:64500
start_speaker member 64506 198.19.6.1 2001:db8:600::1 192.0.2.1:64505 2001:db8:f::1:64505 192.0.2.10:64500
start_speaker other-member 64507 198.19.7.1 2001:db8:700::1 192.0.2.1:64505 2001:db8:f::1:64505

start_frr route-server bgpd <<END
router bgp 64505
 no bgp ebgp-requires-policy
 no bgp default ipv4-unicast
$(print_neighbors 64505 route-server-client {192.0.2.,2001:db8:f::}{10:64500,20:64506,30:64507})
END

add_addresses core lo 10.255.0.2/32
start_frr core isisd bgpd <<END
router isis 1
 is-type level-2-only
 lsp-gen-interval 1
 net 49.0001.0102.5500.0002.00
interface lo
 ip router isis 1
 isis passive
interface eth0
 ip router isis 1
 ipv6 router isis 1
 isis network point-to-point
$(print_neighbors 64500 route-reflector-client 10.255.0.1:64500)
router bgp 64500
 neighbor 10.255.0.1 update-source lo
END

cp -r "$NSFR_EXAMPLES"/{carrier-edge.yaml,irr} .
export NSFR_CONFIG=$PWD/carrier-edge.yaml
nsfr router --config carrier-edge.yaml 2> router.log &
open_shell edge
