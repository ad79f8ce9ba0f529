//go:build interop

package backbone

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

// startFRR runs FRR as router 2, and as the reflector of clients. sides has its end of each link.
func (a *area) startFRR(sides map[int]int, clients ...int) {
	const number = 2
	const families = " ip router isis 1\n ipv6 router isis 1\n"
	frr, interfaces, neighbors := a.namespaces[number], "interface lo\n"+families+" isis passive\n", ""
	frr.EnableForwarding()
	frr.AddAddresses("lo", fmt.Sprintf("10.255.0.%d/32", number), fmt.Sprintf("2001:db8:ffff::%d/128", number))
	for link, side := range sides {
		device, addresses := fmt.Sprint("link", link), getLinkAddresses(link, side)
		frr.AddAddresses(device, addresses[0]+"/31", addresses[1]+"/127")
		interfaces += "interface " + device + "\n" + families + " isis network point-to-point\n isis password md5 secret\n isis bfd\n"
	}
	for _, client := range clients {
		neighbors += fmt.Sprintf(" neighbor 10.255.0.%d peer-group clients\n", client)
	}
	frr.StartZebra()
	frr.StartFRRDaemon("bfdd", "")
	frr.StartFRRDaemon("isisd", interfaces+fmt.Sprintf(`router isis 1
 is-type level-2-only
 lsp-gen-interval 1
 domain-password md5 secret authenticate snp validate
 net 49.0001.0000.0000.000%d.00
`, number))
	frr.StartFRRDaemon("bgpd", fmt.Sprintf(`router bgp 64500
 bgp router-id 10.255.0.%[1]d
 neighbor clients peer-group
 neighbor clients remote-as 64500
 neighbor clients update-source 10.255.0.%[1]d
 neighbor clients password secret
%[2]s address-family ipv4 unicast
  neighbor clients route-reflector-client
 address-family ipv6 unicast
  neighbor clients activate
  neighbor clients route-reflector-client
`, number, neighbors))
}

// FRR runs BFD only between link-local addresses, so without that session neither end would notice a silent failure.
func TestBFDWithFRROnAnIPv6OnlyLink(t *testing.T) {
	a := newArea(t, 2)
	frr := a.namespaces[2]
	testbed.Connect("link1", a.namespaces[1], frr)
	frr.AddAddresses("link1", "2001:db8:0:1::1/127")
	frr.AddAddresses("lo", "2001:db8:ffff::2/128")
	frr.StartZebra()
	frr.StartFRRDaemon("bfdd", "")
	frr.StartFRRDaemon("isisd", `interface lo
 ipv6 router isis 1
 isis passive
interface link1
 ipv6 router isis 1
 isis network point-to-point
 isis bfd
router isis 1
 is-type level-2-only
 lsp-gen-interval 1
 net 49.0001.0000.0000.0002.00
`)
	router := testbed.StartRouter(a.namespaces[1], `as: 64500
router_id: 10.255.0.1
chassis: {card_count: 1}
loopback: {ipv6: "2001:db8:ffff::1"}
isis: {net: 49.0001.0000.0000.0001.00}
interfaces:
  - {name: link1, card: 0, device: link1, ipv6: "2001:db8:0:1::/127", bfd: {interval: 300ms}, isis: {}}
`)
	testbed.WaitForResult(router, "BFD with FRR's link-local address is Up", isLinkLocalBFDUp, "show", "bfd")
	testbed.WaitForResult(router, "FRR's loopback has a route", func(routes []api.ISISRoute) bool {
		return slices.ContainsFunc(routes, func(found api.ISISRoute) bool { return found.Prefix.String() == "2001:db8:ffff::2/128" })
	}, "show", "isis", "routes")
	dropBFD(frr, router)
}

func isLinkLocalBFDUp(sessions []api.BFDSession) bool {
	return slices.ContainsFunc(sessions, func(session api.BFDSession) bool {
		return session.Peer.IsLinkLocalUnicast() && session.State == api.BFDStateUp
	})
}

// dropBFD drops the BFD packets of frr, and waits until router has no route left. Hellos still pass.
func dropBFD(frr *testbed.Namespace, router *testbed.Router) {
	frr.Run("nft", "add table inet cut; add chain inet cut out { type filter hook output priority 0; }")
	frr.Run("nft", "add rule inet cut out udp dport 3784 drop")
	testbed.WaitForResult(router, "the adjacency awaits BFD", func(adjacencies []api.ISISAdjacency) bool {
		return adjacencies[0].AwaitsBFD
	}, "show", "isis", "neighbors")
	testbed.WaitForResult(router, "no route is left", func(routes []api.ISISRoute) bool {
		return len(routes) == 0
	}, "show", "isis", "routes")
}

// observeFRRSessions returns how often each adjacency and BGP session of FRR has come up.
func observeFRRSessions(frr *testbed.Namespace) (lines []string) {
	adjacencies, _ := frr.RunFRRCommand("show isis neighbor detail") // It fails without isisd.
	sessions, err := frr.RunFRRCommand("show bgp neighbors")
	testbed.RequireNoError(frr.T, err)
	for line := range strings.Lines(adjacencies + sessions) {
		if strings.Contains(line, "Adjacency flaps") || strings.Contains(line, "Connections established") {
			lines = append(lines, strings.Split(line, ",")[0])
		}
	}
	return lines
}
