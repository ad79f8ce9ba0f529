//go:build interop

package backbone

import (
	"fmt"

	"nsfr/test/testbed"
)

// peering is a pair of sessions of a daemon, one for each family.
type peering struct {
	addresses []string
	as        int
	hasBFD    bool
	// isClient makes the daemon the route server of the neighbor.
	isClient bool
}

// startSpeaker runs a daemon in n that has the sessions of peerings, installs their routes, and announces its own prefixes.
type startSpeaker func(n *testbed.Namespace, as int, prefixes []string, peerings ...peering)

var speakers = map[string]startSpeaker{"bird": startBIRDSpeaker, "frr": startFRRSpeaker}

func chooseText(condition bool, text string) string {
	if condition {
		return text
	}
	return ""
}

func startBIRDSpeaker(n *testbed.Namespace, as int, prefixes []string, peerings ...peering) {
	text := fmt.Sprintf(`log stderr all;
router id 192.0.2.%d;
protocol device {}
protocol bfd { interface "*" { interval 300 ms; }; }
template bgp peer { local as %d; error wait time 1, 2; connect delay time 1; }
filter graceful_shutdown { if (65535, 0) ~ bgp_community then bgp_local_pref = 0; accept; }
`, as%200, as)
	for index, family := range []string{"ipv4", "ipv6"} {
		text += fmt.Sprintf("protocol kernel { merge paths; %s { export where source = RTS_BGP; }; }\n", family)
		if len(prefixes) > 0 {
			text += fmt.Sprintf("protocol static { %s; route %s unreachable; }\n", family, prefixes[index])
		}
		for _, p := range peerings {
			text += fmt.Sprintf("protocol bgp from peer { neighbor %s as %d; %s%s%s { import filter graceful_shutdown; export all; }; }\n",
				p.addresses[index], p.as, chooseText(p.hasBFD, "bfd on; "), chooseText(p.isClient, "rs client; "), family)
		}
	}
	n.StartBIRD(text)
}

func startFRRSpeaker(n *testbed.Namespace, as int, prefixes []string, peerings ...peering) {
	text := fmt.Sprintf(`router bgp %d
 bgp router-id 192.0.2.%d
 bgp log-neighbor-changes
 no bgp ebgp-requires-policy
 no bgp default ipv4-unicast
`, as, as%200)
	for _, p := range peerings {
		for _, address := range p.addresses {
			text += fmt.Sprintf(" neighbor %s remote-as %d\n neighbor %[1]s timers connect 1\n", address, p.as)
			text += chooseText(p.hasBFD, " neighbor "+address+" bfd\n")
		}
	}
	for index, family := range []string{"ipv4", "ipv6"} {
		text += " address-family " + family + " unicast\n"
		if len(prefixes) > 0 {
			text += "  network " + prefixes[index] + "\n"
		}
		for _, p := range peerings {
			neighbor := "  neighbor " + p.addresses[index]
			text += neighbor + " activate\n" + chooseText(p.isClient, neighbor+" route-server-client\n")
		}
	}
	n.StartZebra()
	n.StartFRRDaemon("bfdd", "")
	n.StartFRRDaemon("bgpd", text)
}

func getLinkAddresses(link, side int) []string {
	return []string{fmt.Sprintf("10.0.%d.%d", link, side), fmt.Sprintf("2001:db8:0:%d::%d", link, side)}
}

// addExternalLink connects neighbor, which gets side 1, to router. It returns the router's
// line of interfaces and its lines of neighbors, and the peering of the other end.
func addExternalLink(router, neighbor *testbed.Namespace, link, card, as int) (interfaces, neighbors string, remote peering) {
	device, local, peers := fmt.Sprint("wan", link), getLinkAddresses(link, 0), getLinkAddresses(link, 1)
	testbed.Connect(device, router, neighbor)
	neighbor.AddAddresses(device, peers[0]+"/31", peers[1]+"/127")
	interfaces = fmt.Sprintf("  - {name: %s, card: %d, device: %[1]s, ipv4: %[3]s/31, ipv6: \"%[4]s/127\", bfd: {interval: 300ms}}\n",
		device, card, local[0], local[1])
	for _, peer := range peers {
		neighbors += fmt.Sprintf("  - {address: %q, as: %d, import: accept, export: accept}\n", peer, as)
	}
	return interfaces, neighbors, peering{addresses: local, as: 64500, hasBFD: true}
}
