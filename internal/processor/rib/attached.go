package rib

import (
	"cmp"
	"net/netip"
	"slices"

	"nsfr/internal/processor/rib/nexthopid"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// An attached next hop is a host on the subnet of a neighbor's interface that has no port of its own, such as a
// client of a route server (RFC 4271 section 5.1.3, RFC 7947 section 2.2.1). The cards resolve its MAC address, and use
// a backup on a port while they have none. It is up while that subnet's base port is, unless the card reports that it does not answer.

// maxNeighborAttachedCount limits the attached next hops of one neighbor in each family. The largest exchanges have about 1,000.
const maxNeighborAttachedCount = 4096

// isRouteServer reports whether the neighbor may pass on routes without becoming their next hop.
func (r *importRules) isRouteServer() bool {
	return r.basePort != route.NoPort && !r.isInternal() && !r.enforcesFirstAS
}

// findAttachedHost returns route.NoPort unless address is that of another host on the subnets of basePort.
func (r *importRules) findAttachedHost(basePort route.PortID, subnets [route.FamilyCount]netip.Prefix, address netip.Addr) route.PortID {
	address = address.Unmap()
	if basePort == route.NoPort || !address.IsValid() || !route.IsAttachedAddress(subnets[route.FamilyOf(address)], address) {
		return route.NoPort
	}
	id := r.nextHops.Intern(route.NextHopKey{Port: basePort, Address: address})
	if id == route.NoPort {
		r.lacksAttachedID.Store(true)
	}
	return id
}

// retryAttachedNextHops evaluates the paths of the neighbors again for which findAttachedHost had no ID, once
// the unused ones are freed. The limits keep the others below the pool's size.
func (r *RIB) retryAttachedNextHops() {
	if int64(r.nextHops.CountAttached()) > addGarbageAllowance(nexthopid.MaxSharedAttachedCount) || !r.hasPathWithoutAttachedID() {
		return
	}
	r.Commit(func(tx *Transaction) {
		for n := range r.topology.Load().iterateNeighbors {
			if n.lacksAttachedID() {
				n.warnOfFullPool("routes have waited for the release of unused third-party next hops")
				tx.configs[n], tx.changesRules = n.config, true
			}
		}
	})
}

func (r *RIB) hasPathWithoutAttachedID() bool {
	return slices.ContainsFunc(r.topology.Load().neighbors, func(n *Neighbor) bool { return n != nil && n.lacksAttachedID() })
}

func (n *Neighbor) lacksAttachedID() bool {
	return slices.ContainsFunc(n.received[:], func(in *adjRIBIn) bool {
		in.mutex.RLock()
		defer in.mutex.RUnlock()
		return in.view.rules.lacksAttachedID.Load()
	})
}

// countAttachedHosts returns the number in the family with the most and in both. They include those of unreferenced sets.
func (n *Neighbor) countAttachedHosts() (maxCount, totalCount int64) {
	for _, in := range n.received {
		count := in.publishedCounts.attached.Load()
		maxCount, totalCount = max(maxCount, count), totalCount+count
	}
	return maxCount, totalCount
}

func (n *Neighbor) needsAttachedCheck() bool {
	count, _ := n.countAttachedHosts()
	_, hasGarbage := n.getAttributeSize()
	return count > addGarbageAllowance(maxNeighborAttachedCount) || count > maxNeighborAttachedCount && !hasGarbage
}

func (l *limiter) needsAttachedCheck() bool {
	return l.attachedCount.Load() > addGarbageAllowance(nexthopid.MaxSharedAttachedCount)
}

// enforceAttachedLimits resets the neighbors that exceed their own limit, and then the largest users of the shared one.
func (l *limiter) enforceAttachedLimits(neighbors []*Neighbor) {
	usages, isSharedLimitExceeded := make([]float64, len(neighbors)), l.needsAttachedCheck()
	for index, n := range neighbors {
		if _, totalCount := n.countAttachedHosts(); totalCount == 0 || !isSharedLimitExceeded && !n.needsAttachedCheck() {
			continue
		}
		n.measureAttributeSets()
		if maxCount, totalCount := n.countAttachedHosts(); maxCount <= maxNeighborAttachedCount {
			usages[index] = float64(totalCount)
		} else {
			n.evict(newLimitError(bgp.NewNotification(bgp.OutOfResources),
				"routes have %d third-party next hops, and the limit is %d", maxCount, maxNeighborAttachedCount))
		}
	}
	evictLargestUsers(neighbors, usages, nexthopid.MaxSharedAttachedCount, "third-party next hops")
}

// hasLeftSubnet reports whether id is an attached next hop that the subnets of its base port no longer cover.
func (t *topology) hasLeftSubnet(id route.PortID) bool {
	key := t.nextHops.FindKey(id)
	return key.GetBasePort() != route.NoPort && !route.IsAttachedAddress(t.getPort(id).Subnets[route.FamilyOf(key.Address)], key.Address)
}

// getSupplyingPort returns the base port for an attached next hop, and any other id as it is.
func (t *topology) getSupplyingPort(id route.PortID) route.PortID {
	return cmp.Or(t.nextHops.FindKey(id).GetBasePort(), id)
}
