package dataplane

import "nsfr/internal/wire/route"

// weighMember returns the rank of member for a flow (rendezvous hashing, RFC 2991 section 4). It does not depend on the
// other members, so the loss or return of one moves only its own flows, and spreads them over all the others.
func weighMember(flowHash uint32, member route.PortID) uint64 {
	weight := (uint64(flowHash)<<16 | uint64(member)) * 0x9e3779b97f4a7c15
	return (weight ^ weight>>32) * 0xd6e8feb86659fd93 >> 32
}

// selectMembers returns the member of a multipath set that a flow takes, and its backup. That is the flow's next choice
// among the members that this card knows to be usable, and preferably on another card.
func (t *egressTable) selectMembers(members []route.PortID, flowHash uint32, family route.Family) (port, backup route.PortID) {
	const isOnOtherCard, isUsable = 1 << 32, 1 << 33
	var portWeight, backupWeight uint64
	for _, member := range members {
		if weight := weighMember(flowHash, member); weight >= portWeight {
			port, portWeight = member, weight
		}
	}
	card := t.findNextHop(port).card
	for _, member := range members {
		hop, weight := t.findNextHop(member), weighMember(flowHash, member)
		if hop.card != card {
			weight |= isOnOtherCard
		}
		if hop.isUsable(family) && !hop.isDead {
			weight |= isUsable
		}
		if member != port && weight >= backupWeight {
			backup, backupWeight = member, weight
		}
	}
	return port, backup
}
