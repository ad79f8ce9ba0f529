//go:build audit

package audit

import (
	"flag"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"text/template"
)

var (
	isBackbone          = flag.Bool("backbone", false, "audit a backbone on Ethernet, as root, in place of one router with tunnel ports")
	edgeCount           = flag.Int("edges", 3, "number of edge routers with -backbone, from 2 to 8")
	remoteNeighborCount = flag.Int("remote-neighbors", 4, "how many of -neighbors are not at edge-0, with -backbone")
	remoteCardCount     = flag.Int("remote-cards", 2, "number of cards of each router but edge-0, from 2 to 8, with -backbone")
)

// Each edge router has a link and an iBGP session to both reflectors, and so have these to each other.
// A router is identified by its index, which also orders the router IDs. Further edges follow remoteEdge.
const (
	mainEdge = iota
	firstReflector
	secondReflector
	remoteEdge
)

// withoutGracefulRestart are the neighbors of a backbone that can lack the capability: a quarter, with dialers and listeners.
const withoutGracefulRestart neighborSet = 0xc0c0_c0c0_c0c0_c0c0

func getRouterCount() int         { return *edgeCount + 2 }
func isReflector(router int) bool { return router == firstReflector || router == secondReflector }

func getRouterName(router int) string {
	if isReflector(router) {
		return fmt.Sprintf("reflector-%d", router-firstReflector)
	}
	return fmt.Sprintf("edge-%d", max(0, router-secondReflector))
}

// listPeers returns the routers to which router has a link.
func listPeers(router int) (peers []int) {
	for peer := range getRouterCount() {
		if peer != router && (isReflector(router) || isReflector(peer)) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// countRemoteNeighbors returns how many neighbors below limit are not at mainEdge. They are evenly spaced.
func countRemoteNeighbors(limit int) int {
	if !*isBackbone {
		return 0
	}
	return limit * *remoteNeighborCount / *neighborCount
}

func getRouterIndex(neighbor int) int {
	if count := countRemoteNeighbors(neighbor); countRemoteNeighbors(neighbor+1) > count {
		return remoteEdge + count%(*edgeCount-1)
	}
	return mainEdge
}

// getCard returns the slot of the neighbor's card in its router.
func getCard(neighbor int) int {
	count := countRemoteNeighbors(neighbor)
	if getRouterIndex(neighbor) == mainEdge {
		return (neighbor - count) % cardCount
	}
	return count / (*edgeCount - 1) % *remoteCardCount
}

func getCardCount(router int) int {
	if router == mainEdge {
		return cardCount
	}
	return *remoteCardCount
}

// getCardIndex numbers the cards of all routers.
func getCardIndex(router, slot int) int {
	for earlier := range router {
		slot += getCardCount(earlier)
	}
	return slot
}

// getLinkCard returns the slot of the card of router that has the link to peer.
func getLinkCard(router, peer int) int { return peer % getCardCount(router) }
func getLinkDevice(peer int) string    { return "to-" + getRouterName(peer) }

// listPathCards returns the index of each card on a shortest path between two neighbors.
func listPathCards(ingress, egress int) (cards []int) {
	for _, neighbor := range []int{ingress, egress} {
		edge := getRouterIndex(neighbor)
		if cards = append(cards, getCardIndex(edge, getCard(neighbor))); getRouterIndex(ingress) == getRouterIndex(egress) {
			continue
		}
		for _, reflector := range listPeers(edge) {
			cards = append(cards, getCardIndex(edge, getLinkCard(edge, reflector)), getCardIndex(reflector, getLinkCard(reflector, edge)))
		}
	}
	return cards
}

func getLoopback(f family, router int) netip.Prefix {
	if f == ipv4 {
		return netip.MustParsePrefix(fmt.Sprintf("10.255.255.%d/32", router+1))
	}
	return netip.MustParsePrefix(fmt.Sprintf("2001:db8:ffff::%x/128", router+1))
}

var infrastructurePrefixes = [...]netip.Prefix{netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("2001:db8::/32")}

// isInfrastructure reports whether prefix belongs to a link or a loopback.
func isInfrastructure(prefix netip.Prefix) bool {
	return infrastructurePrefixes[ipv4].Contains(prefix.Addr()) || infrastructurePrefixes[ipv6].Contains(prefix.Addr())
}

func (r *router) renderBackboneConfig(t *testing.T) string {
	var links, neighbors []map[string]any
	for _, peer := range listPeers(r.index) {
		subnet, host := 16*min(r.index, peer)+max(r.index, peer), 0
		if r.index > peer {
			host = 1
		}
		links = append(links, map[string]any{
			"Device": getLinkDevice(peer), "Card": getLinkCard(r.index, peer),
			"IPv4": fmt.Sprintf("10.254.%d.%d/31", subnet, host), "IPv6": fmt.Sprintf("2001:db8:fe:%x::%d/127", subnet, 2+host),
			"PeerLoopback": getLoopback(ipv4, peer).Addr(), "IsClient": !isReflector(peer),
		})
	}
	for index := range *neighborCount {
		if r.neighbors.contains(index) {
			neighbors = append(neighbors, map[string]any{
				"Index": index, "Card": getCard(index), "AS": firstAS + index, "Passive": isDialer(index),
			})
		}
	}
	var text strings.Builder
	requireNoError(t, template.Must(template.ParseFiles("testdata/backbone.yaml")).Execute(&text, map[string]any{
		"Name": getRouterName(r.index), "SystemID": r.index + 1, "CardCount": getCardCount(r.index),
		"LoopbackIPv4": getLoopback(ipv4, r.index).Addr(), "LoopbackIPv6": getLoopback(ipv6, r.index).Addr(),
		"Network": network, "APIPort": apiPort, "GracePeriod": *gracePeriod, "NonstopRouting": *nonstopRouting,
		"Links": links, "Neighbors": neighbors, "Cache": cacheEndpoint,
	}))
	return text.String()
}
