package topology

import (
	"encoding/json"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"nsfr/internal/config"
)

func expandCarrier(t rapid.TB, carrier Carrier) *Topology {
	file, err := carrier.Generate()
	if err != nil {
		t.Fatal(err)
	}
	network, err := Expand(file, GetExamplePlacement(file))
	if err != nil {
		t.Fatal(err)
	}
	return network
}

func TestCarrierOf400HasTheDesignedSessionCounts(t *testing.T) {
	file, err := Carrier{RouterCount: 400, MachineCount: 16, FullEdgeCount: 16}.Generate()
	if err != nil {
		t.Fatal(err)
	}
	sessionCounts, roleCounts := map[string]int{}, map[string]int{}
	for _, link := range file.Links {
		sessionCounts[link.Between[0]]++
		sessionCounts[link.Between[1]]++
	}
	for _, router := range file.Routers {
		for _, group := range router.Neighbors {
			sessionCounts[router.Name] += group.Count
		}
		roleCounts[router.Role]++
		expected := map[string]int{RoleCore: 57, RoleEdge: 60, RoleFullEdge: 60}[router.Role]
		if actual := sessionCounts[router.Name]; actual != expected {
			t.Errorf("%s has %d sessions, expected %d", router.Name, actual, expected)
		}
	}
	if roleCounts[RoleCore] != 40 || roleCounts[RoleFullEdge] != 16 {
		t.Errorf("role counts are %v, expected 40 core and 16 full-edge routers", roleCounts)
	}
}

// A card tells its ports apart by the remote endpoint of a datagram, and by the
// remote address of a connection. No two cards may bind the same socket.
func TestEndpointsAreUnambiguous(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		network := expandCarrier(t, Carrier{
			RouterCount:   rapid.IntRange(3, 6).Draw(t, "routers"),
			MachineCount:  rapid.IntRange(1, 3).Draw(t, "machines"),
			NeighborCount: rapid.IntRange(3, 6).Draw(t, "neighbors"),
			CardCount:     rapid.IntRange(1, 3).Draw(t, "cards"),
		})
		owners, matches := map[netip.AddrPort][2]int{}, map[config.Transport]bool{}
		for machine := range network.File.MachineCount {
			clear(owners)
			clear(matches)
			for _, router := range network.GetRoutersOn(machine) {
				for index, port := range router.Config.Ports {
					session := router.Config.Neighbors[index].Transport
					session.Remote = netip.AddrPortFrom(session.Remote.Addr(), 0)
					for _, transport := range []config.Transport{port.Transport, port.BFD.Transport, session} {
						card := [2]int{router.Index, port.Card}
						if owner, exists := owners[transport.Local]; exists && owner != card || matches[transport] {
							t.Fatalf("transport %v of %s/%s is ambiguous", transport, router.Name, port.Name)
						}
						owners[transport.Local], matches[transport] = card, true
					}
				}
			}
		}
		for _, link := range network.Links {
			first, second := link.Ends[0], link.Ends[1]
			near, far := first.Router.Config.FindPort(first.Port), second.Router.Config.FindPort(second.Port)
			if near.Transport.Remote != far.Transport.Local || far.BFD.Transport.Remote != near.BFD.Transport.Local || near.IPv4.Peer != far.IPv4.Address {
				t.Fatalf("ports %+v and %+v do not face each other", near, far)
			}
		}
	})
}

func TestJSONFormExpandsToTheSameConfigs(t *testing.T) {
	file, err := Load("../../../examples/chain.yaml")
	if err != nil {
		t.Fatal(err)
	}
	file.Routers[0].Proxied, file.Links[0].Proxied = true, true
	original, err := Expand(file, Placement{LoopbackNetwork: 40})
	if err != nil {
		t.Fatal(err)
	}
	text, err := json.Marshal(original)
	var restored Topology
	if err != nil || json.Unmarshal(text, &restored) != nil {
		t.Fatalf("%s does not round-trip: %v", text, err)
	}
	for _, router := range original.Routers {
		if actual := restored.GetRouter(router.Name).ConfigText; string(actual) != string(router.ConfigText) {
			t.Errorf("restored config is\n%s\nexpected\n%s", actual, router.ConfigText)
		}
	}
}

func TestExpandRefusesASmallPortRange(t *testing.T) {
	network := expandCarrier(t, Carrier{RouterCount: 6, MachineCount: 2, NeighborCount: 3})
	placement := network.Placement
	placement.Ports = PortRange{First: 10000, Last: 10003}
	if _, err := Expand(network.File, placement); err == nil || !strings.Contains(err.Error(), "the range 10000-10003 has 4") {
		t.Errorf("error is %v, expected one that names the range", err)
	}
}

func TestParseNamesTheLineAndCause(t *testing.T) {
	const pair = "routers: [{name: a}, {name: b}]\n"
	for text, expected := range map[string]string{
		"routers:\n- name: a\n- name: a":                   `t.yaml:3: routers[1].name: router "a" is defined twice`,
		"routers:\n- name: ../a":                           `t.yaml:2: routers[0].name: name "../a" is not`,
		"routers:\n- {name: a, machine: 1}":                "t.yaml:2: routers[0].machine: 1 is outside 0 to 0",
		"routers:\n- {name: a, neighbors: [{card: 8}]}":    "8 is outside 0 to 7",
		"routers:\n- {name: a, neighbors: [{}, {}]}":       `two neighbor groups named "peer"`,
		pair + "links: [between: [a, c]]":                  `t.yaml:2: links[0].between[1]: router "c" is not defined`,
		pair + "links: [between: [a, b], between: [b, a]]": "linked twice",
		pair + "links: [{between: [a, b], reflector: a}]":  "route reflection needs one AS",
	} {
		if _, err := Parse("t.yaml", []byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q is %v, expected %q", text, err, expected)
		}
	}
}

func TestOnlyNeighborsOfDifferentCardsShareUDPEndpoints(t *testing.T) {
	file, err := Parse("test", []byte("routers: [{name: edge, neighbors: [{count: 16}, {name: pinned, count: 3, card: 2}]}]"))
	if err != nil {
		t.Fatal(err)
	}
	network, err := Expand(file, Placement{LoopbackNetwork: 1, SharesUDPEndpoints: true})
	if err != nil {
		t.Fatal(err)
	}
	endpoints, links := map[netip.AddrPort]bool{}, map[config.Transport]bool{}
	for _, neighbor := range network.Neighbors {
		endpoints[neighbor.BFD.Local], links[neighbor.BFD] = true, true
	}
	if len(endpoints) != 5 || len(links) != 19 {
		t.Errorf("%d endpoints serve %d distinct links, expected 5 and 19", len(endpoints), len(links))
	}
}

func TestCarrierPolicyKeepsTheFullFeedsAndLimitsTheCustomerRoutes(t *testing.T) {
	carrier := Carrier{RouterCount: 20, NeighborCount: 10, FullEdgeCount: 2, CardCount: 1}
	full := expandCarrier(t, carrier)
	carrier.Policy = "Carrier"
	network := expandCarrier(t, carrier)
	countFullFeeds := func(network *Topology) int {
		return len(slices.DeleteFunc(slices.Clone(network.Neighbors), func(neighbor *Neighbor) bool { return neighbor.Feed.Fraction != 0 }))
	}
	if actual, expected := countFullFeeds(network), countFullFeeds(full); actual != expected {
		t.Errorf("full feed count is %d, expected %d", actual, expected)
	}
	customerFraction := 0.0
	for _, neighbor := range network.Neighbors {
		session := neighbor.Router.Config.FindNeighbor(neighbor.IPv4.Address)
		imported, exported := neighbor.Router.Config.JoinPolicies(session.Import)[0], neighbor.Router.Config.JoinPolicies(session.Export)[0]
		isCustomer := neighbor.Group == string(Customer)
		if isCustomer {
			customerFraction += neighbor.Feed.Fraction
		}
		if slices.Contains(imported.Set.AddCommunities, customerCommunity) != isCustomer ||
			slices.Contains(exported.Match.Communities, customerCommunity) == isCustomer || *imported.Set.LocalPreference != neighbor.Feed.Preference {
			t.Errorf("%s with preference %d has import %+v and export %+v", neighbor.Name, neighbor.Feed.Preference, imported, exported)
		}
	}
	if math.Abs(customerFraction-customerTableFraction) > 1e-9 {
		t.Errorf("customers announce %g of the table, expected %g", customerFraction, customerTableFraction)
	}
}

func TestRouterSettingOfNonstopRoutingOverridesThatOfTheFile(t *testing.T) {
	file, err := Parse("test", []byte("{nonstop_routing: false, routers: [{name: a}, {name: b, nonstop_routing: true}]}"))
	if err != nil {
		t.Fatal(err)
	}
	network, err := Expand(file, GetExamplePlacement(file))
	if err != nil {
		t.Fatal(err)
	}
	if first, second := network.Routers[0].Config.BGP, network.Routers[1].Config.BGP; first.HasNonstopRouting() || !second.HasNonstopRouting() {
		t.Errorf("settings are %+v and %+v, expected nonstop routing on the second router only", first, second)
	}
}
