//go:build interop

package backbone

import (
	"fmt"
	"strings"

	"nsfr/test/testbed"
)

// startFRR runs FRR as router number, and as the reflector of clients. sides has its end of each link.
func (a *area) startFRR(number int, sides map[int]int, clients ...int) {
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
