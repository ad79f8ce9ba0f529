package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

const interfaceText = `as: 64500
router_id: 192.0.2.10
ports:
  - {name: tunnel, card: 2, ipv4: {address: 10.9.0.1, peer: 10.9.0.2}}
interfaces:
  - {name: core, card: 0, device: eth1, ipv4: 10.0.0.2/30, ipv6: "2001:db8:1::/127", mtu: 9000}
  - {name: exchange, card: 1, device: eth2.100, ipv4: 192.0.2.10/24, ipv6: "2001:db8::10/64", reverse_path_check: Loose}
neighbors:
  - {address: 10.0.0.1, as: 64500, families: [ipv4, ipv6]}
  - {address: "2001:db8::20", as: 64501}
  - {address: 192.0.2.20, as: 64501}
routes:
  - {prefix: 198.51.100.0/24, next_hop: 192.0.2.30}
  - {prefix: 203.0.113.0/24, next_hop: 192.0.2.20}
  - {prefix: 10.0.0.0/30, originate: true}
`

func TestInterfacesExpandIntoPorts(t *testing.T) {
	router := mustParse(t, interfaceText)
	var described []string
	for _, port := range router.Ports[1:] {
		described = append(described, fmt.Sprint(port.Name, " ", port.Card, port.ListSubnets(), port.IPv6.Peer, port.BFD.Transport.Remote))
	}
	expected := []string{
		"core 0 [10.0.0.0/30 2001:db8:1::/127] invalid IP invalid AddrPort",
		"core/10.0.0.1 0 [] 2001:db8:1::1 10.0.0.1:3784",
		"exchange 1 [192.0.2.0/24 2001:db8::/64] invalid IP invalid AddrPort",
		"exchange/192.0.2.20 1 [] invalid IP 192.0.2.20:3784",
		"exchange/192.0.2.30 1 [] invalid IP 192.0.2.30:3784",
		"exchange/2001:db8::20 1 [] 2001:db8::20 [2001:db8::20]:3784",
	}
	if !slices.Equal(described, expected) {
		t.Errorf("the ports are\n%s\nexpected\n%s", strings.Join(described, "\n"), strings.Join(expected, "\n"))
	}
	neighbor := router.Neighbors[1]
	if neighbor.Port != "exchange/2001:db8::20" || neighbor.Transport.Local.String() != "[2001:db8::10]:179" {
		t.Errorf("the IPv6 neighbor has port %q and local endpoint %s", neighbor.Port, neighbor.Transport.Local)
	}

	text, err := Marshal(router)
	if err != nil {
		t.Fatal(err)
	}
	reparsed := mustParse(t, string(text))
	if err := reparsed.Complete(); err != nil || !hasEqualSettings(reparsed, router) {
		t.Errorf("marshaling, parsing and completing again changes the config (error %v):\n%s", err, text)
	}
}

func TestInterfaceErrorsNameTheirField(t *testing.T) {
	for _, test := range [][3]string{
		{"name: core", "name: tunnel", `interfaces[0].name: "tunnel" is already the name`},
		{"name: core", "name: a/b", "contains a slash"},
		{"name: tunnel", "name: core/10.0.0.1", "which another port has"},
		{"card: 0", "card: 8", "interfaces[0].card: 8 is not from 0 to 7"},
		{"device: eth1", "device: eth2.100", `already the device of interface "core"`},
		{"device: eth1", "device: ../all", "not the name of an Ethernet device"},
		{"device: eth1, ", "", "interfaces[0].device: is required"},
		{"10.0.0.2/30", "10.0.0.3/30", "network or broadcast address"},
		{"10.0.0.2/30", "192.0.2.129/25", `192.0.2.10/24 overlaps 192.0.2.129/25 of interface "core"`},
		{"10.0.0.2/30", `"2001:db8:5::1/64"`, "is not an ipv4 unicast address"},
		{"10.0.0.2/30", "10.9.0.2/24", "is also a peer address"},
		{"2001:db8:1::/127", "fe80::1/64", "not a routable address"},
		{"mtu: 9000", "mtu: 1279", "1279 is not from 1280 to 9216"},
		{"mtu: 9000", "peer: {ipv4: 10.0.0.5}", "interfaces[0].peer.ipv4: 10.0.0.5 is not another host"},
		{"mtu: 9000", "bfd: {interval: 1ms}", "interfaces[0].bfd.interval"},
		{"Loose", "on", "neither strict nor loose"},
		{"address: 192.0.2.20", "address: 192.0.2.255", "192.0.2.255 is not the peer address"},
		{"address: 192.0.2.20", "address: 192.0.2.10", "192.0.2.10 is not the peer address"},
		{"originate: true", "discard: true", `10.0.0.0/30 is the subnet of interface "core"`},
	} {
		_, err := Parse("router.yaml", []byte(strings.Replace(interfaceText, test[0], test[1], 1)))
		if err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("with %q the error is %v, expected %q", test[1], err, test[2])
		}
	}
}

func TestInterfaceChangesResetOnlyTheirSessions(t *testing.T) {
	before := mustParse(t, interfaceText)
	for _, test := range []struct {
		old, replacement string
		resetCount       int
	}{
		{"mtu: 9000", "mtu: 1500", 0},
		{"Loose", "strict", 0},
		{"neighbors:", "neighbors:\n  - {address: 192.0.2.11, as: 64502}", 0},
		{"192.0.2.10/24", "192.0.2.11/24", 1},
		{"card: 1", "card: 3", 2},
		{"device: eth1", "device: eth3", 1},
	} {
		diff := Compare(before, mustParse(t, strings.Replace(interfaceText, test.old, test.replacement, 1)))
		if len(diff.Changes) == 0 || len(diff.Resets) != test.resetCount || strings.HasPrefix(diff.Changes[0].Path, "ports") {
			t.Errorf("%q gives %+v, expected a change and %d resets", test.replacement, diff, test.resetCount)
		}
	}
}
