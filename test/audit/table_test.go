//go:build audit

package audit

import (
	"encoding/binary"
	"net/netip"
)

// The table is a function of the prefix index. Consecutive prefixes form a
// group with one origin AS and one owner, the neighbor with the shortest path.
// Churn never changes the path of a stable group, and only the owner has an
// exclusive one. A versioned group is stable, but its owner raises a number in a
// large community. A shared group also has a fallback path, which never changes.
const (
	groupSize    = 6
	firstIPv4    = 16 << 24
	routerAS     = 64500
	firstAS      = 65000
	firstOrigin  = 1_000_000
	aggregateGap = 16 // Every 16th IPv4 prefix is a /20 that covers the next 15.
)

type family int

const (
	ipv4 family = iota
	ipv6
)

var families = [...]family{ipv4, ipv6}

// getRange returns the prefix indexes of the family. One eighth are IPv6.
func (f family) getRange() (first, limit int) {
	boundary := *prefixCount * 7 / 8 / groupSize * groupSize
	if f == ipv4 {
		return 0, boundary
	}
	return boundary, *prefixCount
}

func getFamily(index int) family {
	if first, _ := ipv6.getRange(); index >= first {
		return ipv6
	}
	return ipv4
}

func getRouteCount() int         { return *neighborCount * *prefixCount }
func getOwner(index int) int     { return index / groupSize % *neighborCount }
func isStable(index int) bool    { return index/groupSize / *neighborCount % 2 == 0 }
func isExclusive(index int) bool { return index/groupSize / *neighborCount % 16 < 2 }
func isVersioned(index int) bool { return isStable(index) && index/groupSize / *neighborCount % 16 < 4 }
func isAggregate(index int) bool { return index%aggregateGap == 0 && getFamily(index) == ipv4 }

// churningNeighborCount is how many neighbors, from the owner on, change their path to a prefix.
const churningNeighborCount = 4

func getFallbackSource(index int) int {
	return (getOwner(index) + churningNeighborCount) % *neighborCount
}

// hasBetterFallback reports whether the fallback path always beats the neighbor's own.
func hasBetterFallback(neighbor, index int) bool {
	isChurning := (neighbor-getOwner(index)+*neighborCount)%*neighborCount < churningNeighborCount
	return !isChurning && getInitialPath(neighbor, index).getLength() > 4
}

func getPrefix(index int) netip.Prefix {
	address := [16]byte{0x2a}
	if getFamily(index) == ipv6 {
		binary.BigEndian.PutUint32(address[2:], uint32(index))
		return netip.PrefixFrom(netip.AddrFrom16(address), 48)
	}
	binary.BigEndian.PutUint32(address[:], uint32(firstIPv4+index<<8))
	length := 24
	if isAggregate(index) {
		length = 20
	}
	return netip.PrefixFrom(netip.AddrFrom4([4]byte(address[:])), length)
}

// findIndex is the inverse of getPrefix.
func findIndex(prefix netip.Prefix) (index int, found bool) {
	address := prefix.Addr().As16()
	index = int(binary.BigEndian.Uint32(address[2:]))
	if prefix.Addr().Is4() {
		index = int((binary.BigEndian.Uint32(address[12:]) - firstIPv4) >> 8)
	}
	return index, index < *prefixCount && getPrefix(index) == prefix
}

// path is what one neighbor announces for one prefix: an AS path length from 2
// to 7 in the low 3 bits, and a community above them. Zero means no route.
type path uint8

// gracefulShutdown marks a path that has arrived with that community (RFC 8326).
const gracefulShutdown path = 0x80

func makePath(length, community int) path { return path(length | community<<3) }
func (p path) getLength() int             { return int(p & 7) }
func (p path) getCommunity() byte         { return byte(p >> 3) }

func getInitialPath(neighbor, index int) path {
	switch {
	case neighbor == getOwner(index):
		return makePath(3, 0)
	case isExclusive(index):
		return 0
	case neighbor == getFallbackSource(index):
		return makePath(4, 0)
	default:
		return makePath(4+(index/groupSize*(neighbor+7)>>3)%4, 0)
	}
}

// route is a selected path. The zero value means no route.
type route struct {
	source uint8
	path   path
}

// neighborSet has one bit for each neighbor index.
type neighborSet uint64

const (
	allNeighbors = ^neighborSet(0)
	// halfOfNeighbors has dialers and listeners, and no neighbor with a role.
	halfOfNeighbors neighborSet = 0xcccc_cccc_cccc_cc01
	// customers are those of the carrier policy.
	customers neighborSet = 0x9249_2492_4924_9249
)

func makeSet(neighbors ...int) (set neighborSet) {
	for _, neighbor := range neighbors {
		set |= 1 << neighbor
	}
	return set
}

func (s neighborSet) contains(neighbor int) bool { return s>>neighbor&1 != 0 }

// selectRoutes computes a cold start of each router: the lowest cost, then eBGP over iBGP, then
// the lower router ID. All exits have the same IS-IS metric. announced is nil for a neighbor that sends nothing.
func selectRoutes(announced [][]path, config routingConfig, routerCount int) [][]route {
	best := make([][]route, routerCount)
	for router := range best {
		best[router] = make([]route, *prefixCount)
	}
	for neighbor, paths := range announced {
		local := best[getRouterIndex(neighbor)]
		for index, path := range paths {
			candidate := route{uint8(neighbor), path}
			if config.getCost(candidate) < config.getCost(local[index]) && config.isAccepted(index, neighbor) {
				local[index] = candidate
			}
		}
	}
	for index := range *prefixCount {
		var reflected route
		for _, local := range best {
			if config.getCost(local[index]) < config.getCost(reflected) {
				reflected = local[index]
			}
		}
		for _, local := range best {
			if config.getCost(reflected) < config.getCost(local[index]) {
				local[index] = reflected
			}
		}
	}
	return best
}
