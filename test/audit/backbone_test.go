//go:build audit

package audit

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

// drainComment marks the commits of nsfr drain and undrain in the history.
const drainComment = "audit drain"

// backbone is what surrounds the routers of a testbed with -backbone.
type backbone struct {
	linkObserver
	cache rpkiCache
	// outside is the namespace of all neighbors.
	outside      *namespace
	routers      []*router
	upgradeCount int
}

// startBackbone returns once the edge routers have been sent the RPKI records.
func (bed *testbed) startBackbone(t *testing.T) {
	if *edgeCount < 2 || *edgeCount > 8 || *remoteCardCount < 2 || *remoteCardCount > cardCount ||
		*remoteNeighborCount < *edgeCount-1 || *remoteNeighborCount > *neighborCount/2 {
		t.Fatalf("-edges %d, -remote-cards %d or -remote-neighbors %d is out of range", *edgeCount, *remoteCardCount, *remoteNeighborCount)
	}
	b := &backbone{
		linkObserver: linkObserver{transits: &bed.prober.transits, lsps: map[[8]byte]observedLSP{}},
		cache:        rpkiCache{state: cacheState{session: 1}, clients: map[net.Conn]*cacheClient{}},
		outside:      newNamespace(t),
	}
	b.outside.runFunction(func() { requireNoError(t, os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("0"), 0)) })
	for index := range getRouterCount() {
		b.routers = append(b.routers, newRouter(index, newNamespace(t)))
	}
	bed.backbone, bed.routers = b, b.routers
	for _, r := range b.routers {
		for _, peer := range listPeers(r.index) {
			if peer > r.index {
				// If both ends of a veth pair have the same index, Linux can delay its report of a lost carrier by 1 s.
				r.namespace.runCommand(t, "ip", "link", "add", getLinkDevice(peer), "index", strconv.Itoa(100+peer), "type", "veth",
					"peer", "name", getLinkDevice(r.index), "index", strconv.Itoa(100+r.index),
					"netns", b.routers[peer].namespace.getPath())
			}
			r.namespace.runCommand(t, "ip", "link", "set", getLinkDevice(peer), "up")
			r.namespace.runFunction(func() { go b.runTap(openEthernetSocket(t, getLinkDevice(peer), tapFilter), r.index, peer) })
		}
		r.namespace.runFunction(func() { go b.cache.runListener(listenTCP(t, cacheEndpoint), r.index) })
		r.start(t)
	}
	b.waitForCache(t)
}

func (b *backbone) waitForCache(t *testing.T) {
	waitWithTimeout(t, 2*waitTimeout, "every edge router has been sent the RPKI records", func() bool {
		return !slices.ContainsFunc(b.routers, func(r *router) bool { return !isReflector(r.index) && !b.cache.hasServed(r.index) })
	})
}

// openLink connects a neighbor to its router.
func (b *backbone) openLink(t *testing.T, neighbor int) (link neighborLink) {
	const bfdSourcePort, bfdTTL = 49152, 255 // RFC 5881
	device, routerMAC, ownMAC := fmt.Sprintf("port-%d", neighbor), getMACAddress(neighbor, 1), getMACAddress(neighbor, 2)
	b.outside.runCommand(t, "ip", "link", "add", device, "address", ownMAC.String(), "type", "veth",
		"peer", "name", device, "address", routerMAC.String(), "netns", b.routers[getRouterIndex(neighbor)].namespace.getPath())
	b.outside.runCommand(t, "ip", "link", "set", device, "addrgenmode", "none")
	b.outside.runCommand(t, "ip", "link", "set", device, "up")
	b.outside.runCommand(t, "ip", "address", "add", getLinkAddress(ipv4, neighbor, 2).String()+"/30", "dev", device)
	b.outside.runCommand(t, "ip", "address", "add", getLinkAddress(ipv6, neighbor, 2).String()+"/64", "dev", device, "nodad")
	b.outside.runFunction(func() {
		local, card := getNeighborEndpoint(neighbor, bfdPort), getCardEndpoint(neighbor, bfdPort)
		packets := openEthernetSocket(t, device, probeFilter)
		packets.frame = slices.Concat(routerMAC, ownMAC)
		link = neighborLink{
			b.outside, listenTCP(t, getNeighborEndpoint(neighbor, bgpPort)),
			listenUDP(t, netip.AddrPortFrom(local.Addr(), bfdSourcePort), card), listenUDP(t, local, card), packets,
		}
	})
	requireNoError(t, link.bfdSender.raw.Control(func(descriptor uintptr) {
		requireNoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TTL, bfdTTL))
	}))
	return link
}

// queryActive reports whether the active processor has answered.
func (r *router) queryActive(path string, result any) bool {
	for p := range firstCard {
		if r.callAPI(queryTimeout, p, path, nil, result) == http.StatusOK {
			return true
		}
	}
	return false
}

// hasSuccessor reports whether a processor is active in an epoch after failed.
func (r *router) hasSuccessor(failed epoch) bool {
	for p := range firstCard {
		var status redundancyStatus
		if r.callAPI(queryTimeout, p, "/v1/role", nil, &status); status.Role == "active" && failed.isBefore(status.Epoch) {
			return true
		}
	}
	return false
}

// waitForBackbone returns when the routers have exchanged End-of-RIB, and use all their links. No tap decodes
// these streams, so the routers' own reports start the 5 s of P3.
func (s *step) waitForBackbone() {
	start := getTime()
	for _, r := range s.routers {
		if !r.hasNoProcessor {
			peers := slices.DeleteFunc(listPeers(r.index), func(peer int) bool { return s.routers[peer].hasNoProcessor })
			name, timeout := getRouterName(r.index), s.getTransferTimeout()
			waitWithTimeout(s.T, timeout, name+" has End-of-RIB from its iBGP neighbors", func() bool { return r.hasMarkers(peers) })
			waitWithTimeout(s.T, timeout, name+" routes over each of its links", func() bool { return r.usesLinks(peers) })
		}
	}
	s.Logf("waited %s for the backbone", roundTime(getTime()-start))
}

func (r *router) hasMarkers(peers []int) bool {
	for _, peer := range peers {
		var neighbor struct {
			State    string
			Families []struct {
				EndOfRIBReceived bool `json:"end_of_rib_received"`
			}
		}
		if !r.queryActive("/v1/bgp/neighbors/"+getLoopback(ipv4, peer).Addr().String(), &neighbor) || neighbor.State != "Established" ||
			!neighbor.Families[ipv4].EndOfRIBReceived || !neighbor.Families[ipv6].EndOfRIBReceived {
			return false
		}
	}
	return true
}

func (r *router) usesLinks(peers []int) bool {
	type isisRoute struct {
		Prefix netip.Prefix
		Metric int
	}
	var routes []isisRoute
	const linkMetric = 10
	return r.queryActive("/v1/isis/routes", &routes) && !slices.ContainsFunc(peers, func(peer int) bool {
		return !slices.Contains(routes, isisRoute{getLoopback(ipv4, peer), linkMetric}) ||
			!slices.Contains(routes, isisRoute{getLoopback(ipv6, peer), linkMetric})
	})
}
