package rib

import (
	"net/netip"
	"slices"
	"testing"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func (r *testRouter) getPort(prefix route.Prefix) route.PortID {
	waitUntilIdle()
	return r.fib.getEntries()[prefix].Port
}

func TestThirdPartyNextHopFollowsThePorts(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		existing, added := makePath(0, 1), makePath(0, 1)
		existing.port, added.port = route.FirstPort+2, route.FirstPort+3
		prefixes := makePrefixes(0, 2)
		r.sessions[0].announce(t, existing, prefixes[0])
		r.sessions[0].announce(t, added, prefixes[1])
		getPorts := func() [2]route.PortID { return [...]route.PortID{r.getPort(prefixes[0]), r.getPort(prefixes[1])} }
		assertEqual(t, "ports", getPorts(), [...]route.PortID{existing.port, route.NoPort})
		r.SetPorts(slices.Delete(makePorts(4), 2, 3))
		assertEqual(t, "ports after the change", getPorts(), [...]route.PortID{route.NoPort, added.port})
	})
}

func TestThirdPartyNextHopNeedsBothPorts(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		path, prefix := makePath(0, 1), makePrefix(route.IPv4, 0)
		path.port = r.ports[2].ID
		const pathCount = 2*unreachableBatchSize + 1
		r.sessions[0].announce(t, path, makePrefixes(0, pathCount)...)
		for _, index := range []int{0, 2} {
			r.ports[index].Up = false
			r.SetPorts(r.ports)
			assertEqual(t, "port during the failure", r.getPort(prefix), route.NoPort)
			assertEqual(t, "unreachable paths during the failure", r.neighbors[0].CountUnreachablePaths(route.IPv4), pathCount)
			r.ports[index].Up = true
			r.SetPorts(r.ports)
			assertEqual(t, "port after the failure", r.getPort(prefix), path.port)
			assertEqual(t, "unreachable paths after the failure", r.neighbors[0].CountUnreachablePaths(route.IPv4), 0)
		}
	})
}

func TestExternalNextHopMustBeOnTheLink(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		path, prefix, config := makePath(0, 1), makePrefix(route.IPv4, 0), makeNeighborConfig(0)
		path.port = r.ports[2].ID
		r.sessions[0].announce(t, path, prefix)
		assertEqual(t, "port without EnforceLinkNextHop", r.getPort(prefix), path.port)

		config.EnforceLinkNextHop = true
		r.neighbors[0].Reconfigure(config)
		assertEqual(t, "port with EnforceLinkNextHop", r.getPort(prefix), route.NoPort)
		found, _ := r.LookupExact(prefix)
		assertEqual(t, "reason", found.Paths[0].Reason, ReasonOffLink)

		r.ports[0].Subnets[route.IPv4] = netip.PrefixFrom(r.ports[2].Peers[route.IPv4], 31).Masked()
		r.SetPorts(r.ports)
		assertEqual(t, "port of a next hop in the subnet", r.getPort(prefix), path.port)
	})
}

func TestLinkLocalNextHopMeansTheNeighborsPort(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		linkLocal := netip.MustParseAddr("fe80::2")
		r.ports[0].Peers[route.IPv6], r.ports[1].Peers[route.IPv6] = linkLocal, linkLocal
		r.SetPorts(r.ports)
		for index, first := range []string{"::", "2001:db8::2", "fe80::2"} {
			prefix, nextHop := makePrefix(route.IPv6, index), append(netip.MustParseAddr(first).AsSlice(), linkLocal.AsSlice()...)
			block := makePath(1, 1).getAttributes().Append(nil, true)
			r.sessions[1].importUpdates(t, bgp.AppendAnnouncement(nil, route.IPv6, nextHop, block, bgp.AppendPrefix(nil, prefix)))
			assertEqual(t, "port of the next hop "+first, r.getPort(prefix), r.ports[1].ID)
		}
	})
}

func TestLinkLocalNextHopIsUsableOnAPortWithAGlobalPeer(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefix, block := makePrefix(route.IPv6, 0), makePath(1, 1).getAttributes().Append(nil, true)
		nextHop := append(netip.IPv6Unspecified().AsSlice(), netip.MustParseAddr("fe80::2").AsSlice()...)
		r.sessions[1].importUpdates(t, bgp.AppendAnnouncement(nil, route.IPv6, nextHop, block, bgp.AppendPrefix(nil, prefix)))
		assertEqual(t, "port", r.getPort(prefix), r.ports[1].ID)
	})
}

func TestPortFailsForOneFamily(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		ipv4, ipv6 := makePrefix(route.IPv4, 0), makePrefix(route.IPv6, 0)
		for index := range 2 {
			r.announce(index, ipv4)
			r.announce(index, ipv6)
		}
		waitUntilIdle()
		r.ports[0].FailedFamilies[route.IPv6] = true
		r.SetPorts(r.ports)
		assertEqual(t, "sources", [...]int{r.getSourceIndex(ipv4), r.getSourceIndex(ipv6)}, [...]int{0, 1})
	})
}

func TestMartianRoutesAreRejected(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, route.MustParsePrefix("0.0.0.0/0"))
		for _, text := range []string{"224.0.0.0/4", "127.0.0.0/8", "ff00::/8"} {
			prefix := route.MustParsePrefix(text)
			r.announce(0, prefix)
			found, _ := r.LookupExact(prefix)
			assertEqual(t, "reason of "+text, found.Paths[0].Reason, ReasonMartian)
		}
		r.assertSent(1, 0)
		config := makeNeighborConfig(0)
		config.EnforceFirstAS = true
		r.neighbors[0].Reconfigure(config)
		waitUntilIdle()
		assertEqual(t, "FIB entries after a new classification", len(r.fib.getEntries()), 1)
	})
}
