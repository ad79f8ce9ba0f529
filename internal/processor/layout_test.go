package processor

import (
	"maps"
	"net/netip"
	"testing"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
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

func TestRemovedIDsAreReservedUntilSelection(t *testing.T) {
	removed, added := netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.4")
	router, err := config.Parse("test", []byte(`
as: 64500
router_id: 192.0.2.1
ports: [{name: added, card: 0, ipv4: {address: 192.0.2.3, peer: 192.0.2.4}}]
neighbors: [{address: 192.0.2.4, as: 64500}]
`))
	if err != nil {
		t.Fatal(err)
	}
	replica := fib.NewReplica()
	for index, step := range []struct {
		batch      fib.Batch
		isReserved bool
	}{
		{fib.Batch{
			Ports:     map[route.PortID]string{route.FirstPort: "removed"},
			Neighbors: []fib.NeighborUpdate{{Source: route.FirstNeighborSource, State: fib.Neighbor{Address: removed}}},
		}, true},
		{fib.Batch{Ports: map[route.PortID]string{}, Neighbors: []fib.NeighborUpdate{{Source: route.FirstNeighborSource}}}, true},
		{fib.Batch{SelectedRevision: 2}, false},
	} {
		if err := replica.Apply(replica.GetStatus().Position.GetNext(), step.batch); err != nil {
			t.Fatal(err)
		}
		next := assignLayout(compiledConfig{Router: router}, replica.GetDirectory(), nil)
		port, source := next.portIDs["added"], next.sources[added]
		if (port != route.FirstPort) != step.isReserved || (source != route.FirstNeighborSource) != step.isReserved {
			t.Errorf("after batch %d, the new port has ID %d and the new source %d, expected the first IDs to be reserved: %t", index, port, source, step.isReserved)
		}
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
