package processor

import (
	"fmt"
	"maps"
	"net/netip"
	"strings"
	"testing"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/wire/route"
)

func TestAssignIDsKeepsKnownIDsAndReusesNoRemovedOne(t *testing.T) {
	previous := map[route.PortID]string{2: "removed", 3: "b", 5: "a"}
	actual := assignIDs(previous, route.FirstPort, 6, []string{"new-1", "a", "new-2", "new-3", "b"}, func(name string) string { return name })
	if expected := (map[string]route.PortID{"new-1": 4, "a": 5, "new-2": 6, "b": 3}); !maps.Equal(actual, expected) {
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

// compileLinks returns a config with a port, a neighbor and a static route for each of count links.
func compileLinks(t *testing.T, portName string, startIndex, count int) compiledConfig {
	var ports, neighbors, routes strings.Builder
	for index := startIndex; index < startIndex+count; index++ {
		subnet := fmt.Sprintf("10.%d.%d", index>>8, index&0xff)
		fmt.Fprintf(&ports, "- {name: %s%d, ipv4: {address: %s.1, peer: %[3]s.2}}\n", portName, index, subnet)
		fmt.Fprintf(&neighbors, "- {address: %s.2, as: 64500}\n", subnet)
		fmt.Fprintf(&routes, "- {prefix: %s.128/25, next_hop: %[1]s.2}\n", subnet)
	}
	router, err := config.Parse("test", fmt.Appendf(nil, "as: 64500\nrouter_id: 192.0.2.1\nports:\n%sneighbors:\n%sroutes:\n%s", &ports, &neighbors, &routes))
	if err != nil {
		t.Fatal(err)
	}
	return compiledConfig{Router: router}
}

func TestNewPortsWaitForIDsAndRenamedPortsKeepTheirs(t *testing.T) {
	const portCount, freeCount = 1000, int(fib.MaxPort-route.FirstPort) + 1 - 1000
	previous := assignLayout(compileLinks(t, "old", 0, portCount), fib.Directory{}, nil)
	directory := fib.Directory{Ports: map[route.PortID]string{}}
	for name, id := range previous.portIDs {
		directory.Ports[id] = name
	}
	renamed := assignLayout(compileLinks(t, "new", 0, portCount), directory, previous)
	for name, id := range previous.portIDs {
		if actual := renamed.portIDs[strings.Replace(name, "old", "new", 1)]; actual != id {
			t.Fatalf("renamed port %s has ID %d, expected %d", name, actual, id)
		}
	}
	replaced := assignLayout(compileLinks(t, "new", portCount, portCount), directory, previous)
	if c := replaced.config; !replaced.isPartial || len(c.Ports) != freeCount || len(c.Neighbors) != freeCount || len(c.Routes) != freeCount {
		t.Errorf("the layout has %d ports, %d neighbors and %d routes, expected a partial one with %d each", len(c.Ports), len(c.Neighbors), len(c.Routes), freeCount)
	}
	for name, id := range replaced.portIDs {
		if directory.Ports[id] != "" {
			t.Errorf("port %s has the ID of %s", name, directory.Ports[id])
		}
	}
}

func TestRemovedIDsAreReservedWhileAnEntryNamesThem(t *testing.T) {
	const source, port = route.FirstNeighborSource, route.FirstPort
	replica := fib.NewReplica()
	entry := route.Change{Prefix: route.PrefixFrom(netip.MustParsePrefix("2001:db8::/32")), Entry: route.Entry{Source: source, Port: port, Backup: port + 1}}
	state := fib.Neighbor{Address: netip.MustParseAddr("192.0.2.2")}
	for _, batch := range []fib.Batch{
		{
			Ports:     map[route.PortID]string{port: "primary", port + 1: "backup", port + 2: "unused"},
			Neighbors: []fib.NeighborUpdate{{Source: source, State: state}, {Source: source + 1, State: state}}, Routes: fib.Changes{}.Append(entry),
		},
		{Ports: map[route.PortID]string{}, Neighbors: []fib.NeighborUpdate{{Source: source}, {Source: source + 1}}},
	} {
		if err := replica.Apply(replica.GetStatus().Position.GetNext(), batch); err != nil {
			t.Fatal(err)
		}
	}
	compiled := compileLinks(t, "new", 0, 1)
	next := assignLayout(compiled, replica.GetPrunedDirectory(), nil)
	if actualPort, actualSource := next.portIDs["new0"], next.sources[compiled.Neighbors[0].Address]; actualPort != port+2 || actualSource != source+1 {
		t.Errorf("the new port has ID %d and the new source %d, expected %d and %d", actualPort, actualSource, port+2, source+1)
	}
}

func TestPortWithSameBFDEndpointKeepsItsIDWithoutPreviousLayout(t *testing.T) {
	const id = route.FirstPort + 5
	compiled := compileLinks(t, "new", 0, 2)
	directory := fib.Directory{
		Ports:     map[route.PortID]string{id: "old"},
		Histories: map[route.PortID]fib.PortHistory{id: {{Remote: compiled.Ports[1].BFD.Transport.Remote, HasFailed: true}}},
	}
	if actual := assignLayout(compiled, directory, nil).portIDs; actual["new0"] != route.FirstPort || actual["new1"] != id {
		t.Errorf("the ports have the IDs %v, expected %d and %d", actual, route.FirstPort, id)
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
