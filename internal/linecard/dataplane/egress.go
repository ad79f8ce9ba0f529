package dataplane

import (
	"net/netip"
	"sync/atomic"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/packetsocket"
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
	// card is the slot of the card that has the port.
	card int
	// isDead is set on a detour toward a card that no card hears.
	isDead bool
	// link is set if local is an Ethernet port. One with a peer has macs, and is not usable for a family without one.
	link         *ethernetLink
	macs         [route.FamilyCount]packetsocket.MAC
	isUnresolved route.FamilySet
	// isAttached is set if macs are those of a host behind a base port.
	isAttached bool
	// peers is Port.Peers if local is set.
	peers *[route.FamilyCount]netip.Addr
}

var unusableNextHop = nextHop{slot: noCard}

// egressTable maps port IDs to next hops. It never changes once published.
type egressTable struct {
	nextHops []nextHop
	// attached is indexed from route.FirstDynamicNextHop, and has gaps.
	attached []*nextHop
	// anyCard is the next reachable card, which gets the packets of a card without ports.
	anyCard nextHop
	// detours has the hop to each card by slot, which is unusable for this card and unreachable ones.
	detours []nextHop
	slot    int
	// ethernet is nil until the card has an interface. isLocal holds the destinations that the kernel receives.
	ethernet *ethernetForwarder
	isLocal  map[route.Prefix]bool
}

// getMaxHopCount allows a search through every card toward both the port and the backup
// port. It ends a loop between cards that briefly disagree about who owns a port.
func (t *egressTable) getMaxHopCount() uint8 { return uint8(4 * len(t.detours)) }

// buildEgressTable returns the table for the current ports. The caller holds mutex.
func (p *Plane) buildEgressTable() egressTable {
	table := egressTable{anyCard: p.findDetour(p.options.Slot), slot: p.options.Slot}
	for slot := range p.options.Cards {
		if table.detours = append(table.detours, unusableNextHop); slot != table.slot && p.reachable.Contains(fabric.CardMember(slot)) {
			table.detours[slot] = nextHop{slot: slot, isDetour: true}
		}
	}
	for _, port := range p.ports {
		for len(table.nextHops) <= int(port.ID) {
			table.nextHops = append(table.nextHops, unusableNextHop)
		}
		switch {
		case port.Card == p.options.Slot:
			table.nextHops[port.ID] = nextHop{
				local: p.localPorts[port.ID], pathFailed: port.PathFailed, peers: new(port.Peers), slot: noCard,
			}
		case p.reachable.Contains(fabric.CardMember(port.Card)):
			table.nextHops[port.ID].slot = port.Card
		default:
			table.nextHops[port.ID] = p.findDetour(port.Card)
		}
		table.nextHops[port.ID].card = port.Card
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
	// A card without ports has restarted. Unless the packet is on a detour, the port was one of its own.
	hop, hasRestarted := t.findUsableNextHop(decision.port, family), len(t.nextHops) == 0
	if decision.isDetour && (hasRestarted || hop != nil && hop.isDetour) {
		if hop != nil && hop.isDead {
			hop = nil
		} else if hop = t.continueSearch(decision); hop != nil {
			return hop
		}
	}
	if decision.search = (search{}); hop != nil {
		return hop
	}
	decision.port, decision.backup = decision.backup, route.NoPort
	if hasRestarted && t.anyCard.isUsable(family) {
		return &t.anyCard
	}
	return t.findUsableNextHop(decision.port, family)
}

// continueSearch passes on a detour that this card cannot deliver, depth first: to the next card
// that has not had it, or else back. It returns nil when every connected card has tried.
func (t *egressTable) continueSearch(decision *header) *nextHop {
	state := &decision.search
	if state.visited == 0 {
		state.visited = 1 << decision.sender
		state.pushCard(int(decision.sender))
	}
	state.visited |= 1 << t.slot
	for offset := 1; offset < len(t.detours); offset++ {
		if hop := &t.detours[(t.slot+offset)%len(t.detours)]; hop.slot != noCard && state.visited&(1<<hop.slot) == 0 {
			state.pushCard(t.slot)
			return hop
		}
	}
	if slot := state.popCard(); slot != noCard && slot < len(t.detours) && t.detours[slot].slot != noCard {
		return &t.detours[slot]
	}
	return nil
}

func (t *egressTable) findUsableNextHop(id route.PortID, family route.Family) *nextHop {
	if hop := t.findNextHop(id); hop.isUsable(family) {
		return hop
	}
	return nil
}

func (h *nextHop) isUsable(family route.Family) bool {
	if h.local == nil {
		return h.slot != noCard
	}
	return !h.isUnresolved[family] && !h.local.isDown[family].Load() && (h.pathFailed[family] == nil || !h.pathFailed[family].Load())
}
