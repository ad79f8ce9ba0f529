package dataplane

import (
	"sync/atomic"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/wire/route"
)

// noCard is the slot of a card that cannot be reached.
const noCard = -1

// nextHop says where this card sends the packets for one port: out of local if
// that is not nil, and otherwise to the card in slot.
type nextHop struct {
	local      *localPort
	pathFailed [route.FamilyCount]*atomic.Bool
	slot       int
	isDetour   bool
	// isDead is set on a detour toward a card that no card hears.
	isDead bool
}

var unusableNextHop = nextHop{slot: noCard}

// egressTable maps port IDs to next hops. It never changes once published.
type egressTable struct {
	nextHops []nextHop
	// anyCard is the next reachable card, which gets the packets that this one cannot deliver.
	anyCard nextHop
	// alternateCard is the reachable card after anyCard. It gets the detours that came from anyCard.
	alternateCard nextHop
	cardCount     uint8
}

// getMaxHopCount allows a detour through every card toward both the port and the backup
// port. It ends a loop between cards that briefly disagree about who owns a port.
func (t *egressTable) getMaxHopCount() uint8 { return 2 * t.cardCount }

// buildEgressTable returns the table for the current ports. The caller holds mutex.
func (p *Plane) buildEgressTable() egressTable {
	table := egressTable{anyCard: p.findDetour(p.options.Slot), cardCount: uint8(len(p.options.Cards))}
	table.alternateCard = p.findDetour(table.anyCard.slot)
	for _, port := range p.ports {
		for len(table.nextHops) <= int(port.ID) {
			table.nextHops = append(table.nextHops, unusableNextHop)
		}
		switch {
		case port.Card == p.options.Slot:
			table.nextHops[port.ID] = nextHop{local: p.localPorts[port.ID], pathFailed: port.PathFailed, slot: noCard}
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
			return nextHop{slot: candidate, isDetour: true, isDead: p.dead.Contains(fabric.CardMember(slot))}
		}
	}
	return unusableNextHop
}

// selectNextHop returns the next hop toward decision's port or, if that is not
// usable, moves the backup port into its position and returns that one's, or nil.
func (t *egressTable) selectNextHop(decision *header, family route.Family) *nextHop {
	if len(t.nextHops) == 0 && t.anyCard.isUsable(family) {
		// This card has restarted. Unless it is a detour, the port was one of its own.
		if !decision.isDetour {
			decision.port, decision.backup = decision.backup, route.NoPort
		}
		return &t.anyCard
	}
	switch hop := t.findUsableNextHop(decision.port, family); {
	case hop == nil:
	case !hop.isDetour || !decision.isDetour:
		return hop
	case !hop.isDead && (decision.hopCount < t.cardCount-2 || decision.backup == route.NoPort):
		if int(decision.sender) == t.anyCard.slot && t.alternateCard.isUsable(family) {
			return &t.alternateCard
		}
		return &t.anyCard // Each card in turn tries to reach the port's card.
	}
	decision.port, decision.backup = decision.backup, route.NoPort
	return t.findUsableNextHop(decision.port, family)
}

func (t *egressTable) findUsableNextHop(id route.PortID, family route.Family) *nextHop {
	if int(id) >= len(t.nextHops) || !t.nextHops[id].isUsable(family) {
		return nil
	}
	return &t.nextHops[id]
}

func (h *nextHop) isUsable(family route.Family) bool {
	if h.local == nil {
		return h.slot != noCard
	}
	return !h.local.isDown[family].Load() && (h.pathFailed[family] == nil || !h.pathFailed[family].Load())
}
