package backbonedemo

import (
	"fmt"
	"net/netip"
	"strings"

	"nsfr/internal/lab/netns"
)

// Diagram shows the routers and hosts of newTopology.
const Diagram = `  host1 --- edge1 ===+--- core1      Each edge router has a link to each core router.
  host2 --- edge2 ===+      |        IS-IS runs on all of them, and iBGP between the
  host3 --- edge3 ===+--- core2      loopbacks, with the cores as route reflectors.`

const (
	edgeCount  = 3
	coreCount  = 2
	cardCount  = 2
	hostDevice = "lan"
	// The last part of an address in a host's subnet.
	gatewayNumber = 1
	hostNumber    = 10
)

// router has only a name until the network is built.
type router struct {
	*netns.Router
	// number gives the router its addresses.
	number int
	isEdge bool
}

// link is a veth pair between two routers. The second is a core router, and each link also has an iBGP session.
type link struct {
	ends [2]*router
	// isCut is set while the demo keeps the link down.
	isCut bool
}

// getName returns the name of the devices and interfaces at both ends.
func (l *link) getName() string { return l.ends[0].Name + "-" + l.ends[1].Name }

// newTopology returns the edge routers followed by the core routers. The first links are those of the first edge router.
func newTopology() (routers []*router, links []*link) {
	for number := 1; number <= edgeCount; number++ {
		routers = append(routers, &router{Router: &netns.Router{Name: fmt.Sprint("edge", number)}, number: number, isEdge: true})
	}
	for number := 1; number <= coreCount; number++ {
		routers = append(routers, &router{Router: &netns.Router{Name: fmt.Sprint("core", number)}, number: 100 + number})
	}
	for index, first := range routers {
		for _, core := range routers[max(edgeCount, index+1):] {
			links = append(links, &link{ends: [2]*router{first, core}})
		}
	}
	return routers, links
}

// getSubnetAddresses returns an address in each family of the subnet behind an edge router.
func getSubnetAddresses(edgeNumber, lastPart int) [2]netip.Prefix {
	return [2]netip.Prefix{
		netip.MustParsePrefix(fmt.Sprintf("10.%d.0.%d/24", edgeNumber, lastPart)),
		netip.MustParsePrefix(fmt.Sprintf("2001:db8:%d::%d/64", edgeNumber, lastPart)),
	}
}

// formatConfig returns the config file of r. BFD is slower than by default, because all routers may share two cores.
func (r *router) formatConfig(links []*link) string {
	var interfaces, neighbors, routes strings.Builder
	for index, current := range links {
		for side, end := range current.ends {
			if end != r {
				continue
			}
			other := current.ends[1-side]
			fmt.Fprintf(&interfaces, `  - {name: %[1]s, card: %[2]d, device: %[1]s, ipv4: 10.0.%[3]d.%[4]d/31,
     ipv6: "2001:db8:0:%[3]d::%[4]d/127", bfd: {interval: 300ms}, isis: {}}
`, current.getName(), other.number%cardCount, index+1, side)
			fmt.Fprintf(&neighbors, "  - {address: 10.255.0.%d, description: %s, peer_group: internal, route_reflector_client: %t}\n",
				other.number, other.Name, other.isEdge)
		}
	}
	if r.isEdge {
		gateways := getSubnetAddresses(r.number, gatewayNumber)
		fmt.Fprintf(&interfaces, "  - {name: %[1]s, card: 0, device: %[1]s, ipv4: %[2]s, ipv6: %[3]q}\n",
			hostDevice, gateways[0], gateways[1])
		routes.WriteString("routes:\n")
		for _, gateway := range gateways {
			fmt.Fprintf(&routes, "  - {prefix: %q, originate: true}\n", gateway.Masked())
		}
	}
	return fmt.Sprintf(`name: %[1]s
as: 64500
router_id: 10.255.0.%[2]d
chassis: {card_count: %[3]d, api: "%[4]s"}
loopback: {ipv4: 10.255.0.%[2]d, ipv6: "2001:db8:ffff::%[2]d"}
isis: {net: 49.0001.0000.0000.%04[2]d.00}
interfaces:
%[5]speer_groups:
  internal: {as: 64500, update_source: loopback, families: [ipv4, ipv6]}
neighbors:
%[6]s%[7]s`, r.Name, r.number, cardCount, r.API, &interfaces, &neighbors, &routes)
}

// Plan describes the routers of the demo to a caller that builds the network itself.
type Plan struct {
	// Configs is keyed by the router's name. Edge router N has its host on the device "lan".
	Configs map[string]string
	// Links has the names of the two routers of each veth pair, keyed by the name of its devices.
	Links map[string][2]string
}

// NewPlan takes the value of every router's chassis.api.
func NewPlan(api netip.AddrPort) Plan {
	plan := Plan{Configs: map[string]string{}, Links: map[string][2]string{}}
	routers, links := newTopology()
	for _, r := range routers {
		r.API = api
		plan.Configs[r.Name] = r.formatConfig(links)
	}
	for _, current := range links {
		plan.Links[current.getName()] = [2]string{current.ends[0].Name, current.ends[1].Name}
	}
	return plan
}
