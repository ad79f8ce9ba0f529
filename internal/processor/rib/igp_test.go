package rib

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"nsfr/internal/processor/rib/decision"
	"nsfr/internal/wire/route"
)

// addLoopbackNeighbor returns the session of a reflector client. Its port has no peer.
func (r *testRouter) addLoopbackNeighbor(index int) *testSession {
	config := makeNeighborConfig(index)
	config.AS, config.Port, config.IsLoopback, config.ReflectorClient, config.NextHopSelf = testSettings.AS, route.NoPort, true, true, true
	neighbor := r.AddNeighbor(config)
	session := openSession(neighbor, SessionParameters{
		RouterID: config.Address, Families: bothFamilies, FourByteAS: true, MaxMessageSize: 4096,
	})
	r.t.Cleanup(session.close)
	return session
}

// makeIGPPort returns a destination that covers the next hop of a testPath with pathPort.
func makeIGPPort(index, pathPort route.PortID, bitCount int, cost uint32) Port {
	prefix := netip.PrefixFrom(getLinkAddress(pathPort, route.IPv4, 2), bitCount).Masked()
	return Port{ID: route.FirstRecursiveNextHop + index, Prefix: prefix, Cost: cost, Up: true}
}

func (r *testRouter) setIGPPorts(ports ...Port) { r.SetPorts(slices.Concat(r.ports, ports)) }

func TestRecursiveNextHopFollowsTheLongestIGPMatch(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefix, directPrefix := makePrefix(route.IPv4, 0), makePrefix(route.IPv4, 1)
		r.addLoopbackNeighbor(5).announce(t, testPath{port: 50}, prefix)
		r.sessions[0].announce(t, testPath{port: 50, asPath: []uint32{1}}, directPrefix)
		fallback, summary, host := makeIGPPort(0, 50, 0, 1), makeIGPPort(1, 50, 24, 1), makeIGPPort(2, 50, 32, 1)
		r.setIGPPorts(fallback)
		assertEqual(t, "port with only a default route", r.getPort(prefix), route.NoPort)
		r.setIGPPorts(fallback, summary)
		assertEqual(t, "port of a path that preceded its next hop's route", r.getPort(prefix), summary.ID)
		r.setIGPPorts(fallback, summary, host)
		assertEqual(t, "port with a host route", r.getPort(prefix), host.ID)
		assertEqual(t, "port of the host route itself", r.getPort(route.PrefixFrom(host.Prefix)), host.ID)
		assertEqual(t, "port of an external neighbor's path", r.getPort(directPrefix), route.NoPort)

		host.IsCovered = true
		r.setIGPPorts(fallback, summary, host)
		assertEqual(t, "ports after the withdrawal of the host route",
			[2]route.PortID{r.getPort(prefix), r.getPort(route.PrefixFrom(host.Prefix))}, [2]route.PortID{host.ID, route.NoPort})
		host.IsCovered, host.Up = false, false
		r.setIGPPorts(fallback, summary, host)
		assertEqual(t, "port while the next hop is unresolved", r.getPort(prefix), route.NoPort)
		r.setIGPPorts(fallback, summary, makeIGPPort(2, 60, 32, 1))
		assertEqual(t, "port after the reuse of the ID", r.getPort(prefix), summary.ID)
	})
}

func TestIGPCostDecidesBetweenInternalPathsOnly(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefix, first, second := makePrefix(route.IPv4, 0), makeIGPPort(0, 50, 32, 20), makeIGPPort(1, 60, 32, 10)
		r.setIGPPorts(first, second)
		r.addLoopbackNeighbor(5).announce(t, testPath{port: 50, asPath: []uint32{7}}, prefix)
		r.addLoopbackNeighbor(6).announce(t, testPath{port: 60, asPath: []uint32{8}}, prefix)
		assertEqual(t, "port", r.getPort(prefix), second.ID)
		found, _ := r.LookupExact(prefix)
		assertEqual(t, "reason", found.Paths[1].Reason, decision.ReasonCost)
		assertEqual(t, "backup", found.Entry.Backup, first.ID)
		second.Cost = first.Cost
		r.setIGPPorts(first, second)
		assertEqual(t, "port at equal costs", r.getPort(prefix), first.ID)
		r.sessions[2].announce(t, makePath(2, 1), prefix)
		assertEqual(t, "port of the external path", r.getPort(prefix), r.ports[2].ID)
	})
}

func TestReflectionToALoopbackNeighborKeepsTheNextHop(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		reflected, external := makePrefix(route.IPv4, 0), makePrefix(route.IPv4, 1)
		r.setIGPPorts(makeIGPPort(0, 50, 32, 1))
		r.addLoopbackNeighbor(5).announce(t, testPath{port: 50}, reflected)
		r.sessions[0].announce(t, makePath(0, 1), external)
		client := r.addLoopbackNeighbor(6)
		waitUntilIdle()
		routes := client.receiver.getRoutes()
		for prefix, nextHop := range map[route.Prefix]netip.Addr{
			reflected: getLinkAddress(50, route.IPv4, 2), external: makeNeighborConfig(6).LocalNextHops[route.IPv4],
		} {
			if !strings.HasPrefix(routes[prefix], fmt.Sprintf("via %x:", nextHop.AsSlice())) {
				t.Errorf("route %q, expected the next hop %s", routes[prefix], nextHop)
			}
		}
		assertEqual(t, "routes sent, without that of the IGP", len(routes), 2)
	})
}

func TestNewIGPDestinationLeavesPathsThroughHostRoutesAlone(t *testing.T) {
	host := makeIGPPort(0, 50, 32, 1)
	before := (*igpTable)(nil).withPorts(indexPorts([]Port{host}))
	host.Cost, host.Up = 5, false
	after := before.withPorts(indexPorts([]Port{host, makeIGPPort(1, 60, 31, 1)}))
	assertEqual(t, "same table after a change of state", before.withPorts(indexPorts([]Port{host})) == before, true)
	assertEqual(t, "results for host routes are kept", after.resolvesLike(before, false), true)
	assertEqual(t, "all results are kept", after.resolvesLike(before, true), false)
}

func TestBGPPathOfAnIGPDestinationStaysAnnounced(t *testing.T) {
	prefixes := makePrefixes(0, 1)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		prefix := prefixes[0]
		destination := Port{ID: route.FirstRecursiveNextHop, Prefix: netip.PrefixFrom(prefix.Addr(), int(prefix.Length)), Up: true}
		assertHolders := func(description string, expected [3]bool) {
			t.Helper()
			assertEqual(t, "port "+description, r.getPort(prefix), destination.ID)
			for index, session := range r.sessions {
				_, hasRoute := session.receiver.getRoutes()[prefix]
				assertEqual(t, fmt.Sprint("route of neighbor ", index, " ", description), hasRoute, expected[index])
			}
		}
		r.setIGPPorts(destination)
		s.SetPorts(append(slices.Clone(r.ports), destination))
		assertHolders("with the IGP's route", [3]bool{false, true, true})
		r.assertSent(1, 0)
		waitUntilIdle()
		s.advanceMirror(r)
		r.promote(s)
		r.assertSent(0, 0)
		assertHolders("after a takeover", [3]bool{false, true, true})

		before, config := r.sessions[2].receiver.getRoutes()[prefix], makeNeighborConfig(0)
		config.Import = compileTagPolicy(7)
		r.neighbors[0].Reconfigure(config)
		waitUntilIdle()
		assertEqual(t, "the route has the new community", r.sessions[2].receiver.getRoutes()[prefix] != before, true)
		r.sessions[0].withdraw(t, prefix)
		assertHolders("from the other source", [3]bool{true, false, true})
		r.sessions[1].withdraw(t, prefix)
		assertHolders("without a path", [3]bool{})
	})
}
