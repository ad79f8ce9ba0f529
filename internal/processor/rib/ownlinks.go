package rib

import (
	"net/netip"
	"sync/atomic"

	"nsfr/internal/wire/route"
)

// A loopback neighbor's next hop may be on a link of this router, such as an exchange that both routers are on. The path uses that
// link while it is up, and otherwise the IGP's route (RFC 4271 section 9.1.2.1). Its class thus depends on the state of the link.

// ownLinks is the state with which a table repeats that decision.
type ownLinks struct {
	// isUsed is set for each port on which a class has ever depended. An importer sets it before it reads the
	// topology, and a commit reads it after it has replaced that, so one of them sees the other.
	isUsed [route.FirstRecursiveNextHop]atomic.Bool
	// version counts the changes that need a new evaluation. The selection lock guards it.
	version int
}

// findLoopbackPort takes the result of the IGP for address, which is no host route.
func (r *importRules) findLoopbackPort(address netip.Addr, recursive route.PortID) route.PortID {
	own, isPeer := r.portsByPeer[address]
	if !isPeer && r.basePorts != nil {
		own, _ = r.basePorts.Lookup(address.Unmap())
	}
	if own == route.NoPort {
		return recursive
	}
	if isUsed := &r.table.ownLinks.isUsed[own]; !isUsed.Load() {
		isUsed.Store(true)
	}
	current := r.table.rib.topology.Load()
	switch {
	case recursive != route.NoPort && !current.isLinkUp(own, r.family):
		return recursive
	case isPeer:
		return own
	default:
		return r.findAttachedHost(own, current.getPort(own).Subnets, address)
	}
}

// updateOwnLinks follows a change of the ports, and reports whether the rules must be applied again. It needs the selection lock.
func (t *table) updateOwnLinks(previous, current *topology, hasNewConfig bool) (hasChanged bool) {
	hasChanged = hasNewConfig
	for id := range route.PortID(min(len(current.ports), len(t.ownLinks.isUsed))) {
		hasChanged = hasChanged || t.ownLinks.isUsed[id].Load() && previous.isLinkUp(id, t.family) != current.isLinkUp(id, t.family)
	}
	if hasChanged {
		t.ownLinks.version++
	}
	return hasChanged
}
