package processor

import (
	"maps"
	"net/netip"
	"testing"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/config"
	"nsfr/internal/wire/route"
)

func TestAssignIDsKeepsKnownIDsAndReusesARemovedOneLast(t *testing.T) {
	previous := map[route.PortID]string{2: "removed", 3: "b", 5: "a"}
	actual := assignIDs(previous, route.FirstPort, 6, []string{"new-1", "a", "new-2", "new-3", "b"}, func(name string) string { return name })
	if expected := (map[string]route.PortID{"new-1": 4, "a": 5, "new-2": 6, "new-3": 2, "b": 3}); !maps.Equal(actual, expected) {
		t.Errorf("the IDs are %v, expected %v", actual, expected)
	}
}

func TestLocalRoutesResolveToPorts(t *testing.T) {
	prefix, peer := netip.MustParsePrefix("198.51.100.0/24"), netip.MustParseAddr("192.0.2.2")
	routes := []config.Route{{Prefix: prefix, NextHop: peer}, {Prefix: prefix, Discard: true}, {Prefix: prefix}}
	uplink := cardlink.Port{ID: 7, Port: config.Port{IPv4: config.LinkAddress{Peer: peer}}}
	host := cardlink.Port{ID: 8, Port: config.Port{Host: true}}
	for _, test := range []struct {
		ports    []cardlink.Port
		expected []route.PortID
	}{
		{[]cardlink.Port{uplink, host}, []route.PortID{7, route.DiscardPort, 8}},
		{[]cardlink.Port{uplink}, []route.PortID{7, route.DiscardPort, route.DiscardPort}},
	} {
		for index, local := range listLocalRoutes(routes, test.ports) {
			if local.Port != test.expected[index] {
				t.Errorf("route %d with %d ports has port %d, expected %d", index, len(test.ports), local.Port, test.expected[index])
			}
		}
	}
}
