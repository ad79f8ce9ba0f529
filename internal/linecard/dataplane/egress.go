package dataplane

import (
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/wire/route"
)

// noCard is the slot of a card that cannot be reached.
const noCard = -1

// nextHop says where this card sends the packets for one port: out of local if
// that is not nil, and otherwise to the card in slot.
type nextHop struct {
	local    *localPort
	slot     int
	isDetour bool
}

var unusableNextHop = nextHop{slot: noCard}

// egressTable maps port IDs to next hops. It never changes once published.
type egressTable struct {
	nextHops []nextHop
	// anyCard is where a card that has no ports yet passes packets on.
	anyCard nextHop
}

// buildEgressTable returns the table for the current ports. The caller holds mutex.
func (p *Plane) buildEgressTable() egressTable {
	table := egressTable{anyCard: p.findDetour(p.options.Slot)}
	for _, port := range p.ports {
		for len(table.nextHops) <= int(port.ID) {
			table.nextHops = append(table.nextHops, unusableNextHop)
		}
		switch {
		case port.Card == p.options.Slot:
			table.nextHops[port.ID].local = p.localPorts[port.ID]
		case p.reachable.Contains(fabric.CardMember(port.Card)):
			table.nextHops[port.ID].slot = port.Card
		default:
			table.nextHops[port.ID] = p.findDetour(port.Card)
		}
	}
	return table
}

// findDetour returns the first reachable card after the one in slot. If only
// the path to slot is cut, that card delivers the packet. If the card in slot
// is dead, it selects the backup port.
func (p *Plane) findDetour(slot int) nextHop {
	for offset := 1; offset < len(p.options.Cards); offset++ {
		candidate := (slot + offset) % len(p.options.Cards)
		if candidate != p.options.Slot && p.reachable.Contains(fabric.CardMember(candidate)) {
			return nextHop{slot: candidate, isDetour: true}
		}
	}
	return unusableNextHop
}

// selectNextHop returns the next hop toward decision's port or, if that is not
// usable, moves the backup port into its position and returns that one's.
func (t *egressTable) selectNextHop(decision *header) nextHop {
	if len(t.nextHops) == 0 && !decision.isDetour {
		// This card has restarted, and the port was one of its own.
		decision.port, decision.backup = decision.backup, route.NoPort
		return t.anyCard
	}
	if hop := t.getNextHop(decision.port); hop.isUsable() && (!hop.isDetour || !decision.isDetour) {
		return hop
	}
	decision.port, decision.backup = decision.backup, route.NoPort
	return t.getNextHop(decision.port)
}

func (t *egressTable) getNextHop(id route.PortID) nextHop {
	if int(id) >= len(t.nextHops) {
		return unusableNextHop
	}
	return t.nextHops[id]
}

func (h nextHop) isUsable() bool {
	if h.local != nil {
		return h.local.isUsable()
	}
	return h.slot != noCard
}
