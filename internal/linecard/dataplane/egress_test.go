package dataplane

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/wire/route"
)

// TestPacketSurvivesAnyTwoFaults follows a packet from card 0 through the egress tables of eight cards.
func TestPacketSurvivesAnyTwoFaults(t *testing.T) {
	const cardCount = 8
	random := rand.New(rand.NewPCG(1, 1))
	for range 20000 {
		primary, backup := 1+random.IntN(cardCount-1), random.IntN(cardCount)
		ports := []Port{{ID: card1Port, Card: primary}, {ID: card2Port, Card: backup}}
		var planes [cardCount]Plane
		for slot := range planes {
			planes[slot] = Plane{
				options: Options{Slot: slot, Cards: make([]netip.AddrPort, cardCount)}, ports: ports, reachable: ^fabric.MemberSet(0),
				localPorts: map[route.PortID]*localPort{card1Port: {}, card2Port: {}},
			}
		}
		expected := card1Port
		var faults []string
		for range 2 {
			slot, other := random.IntN(cardCount), random.IntN(cardCount)
			if random.IntN(2) == 0 || slot == 0 || slot == backup {
				planes[slot].reachable &^= newCardSet(other)
				planes[other].reachable &^= newCardSet(slot)
				faults = append(faults, fmt.Sprint("cut ", slot, other))
				continue
			}
			isDead := random.IntN(2) == 0
			for index := 0; isDead && index < cardCount; index++ {
				planes[index].reachable &^= newCardSet(slot)
				planes[index].dead |= newCardSet(slot)
			}
			if planes[slot].ports = nil; slot == primary {
				expected = card2Port
			}
			faults = append(faults, fmt.Sprint("crash ", slot, isDead))
		}
		if actual := tracePacket(planes[:]); actual != expected {
			t.Fatalf("with ports on cards %d and %d and the faults %q, the packet leaves on port %d, expected %d", primary, backup, faults, actual, expected)
		}
	}
}

func tracePacket(planes []Plane) route.PortID {
	decision := header{port: card1Port, backup: card2Port}
	for slot := 0; ; decision.hopCount++ {
		table := planes[slot].buildEgressTable()
		switch hop := table.selectNextHop(&decision, route.IPv4); {
		case hop != nil && hop.local != nil:
			return decision.port
		case hop == nil || decision.hopCount >= table.getMaxHopCount():
			return route.NoPort
		default:
			decision.sender = uint8(slot)
			slot, decision.isDetour = hop.slot, hop.isDetour
		}
	}
}

func TestPacketReachesAnyConnectedCard(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 5000 {
		planes := make([]Plane, 3+random.IntN(9))
		primary, backup := 1+random.IntN(len(planes)-1), random.IntN(len(planes))
		for slot := range planes {
			planes[slot].options, planes[slot].ports = Options{Slot: slot, Cards: make([]netip.AddrPort, len(planes))}, []Port{{ID: card1Port, Card: primary}, {ID: card2Port, Card: backup}}
			planes[slot].localPorts = map[route.PortID]*localPort{card1Port: {}, card2Port: {}}
		}
		var paths [][2]int
		for range random.IntN(2 * len(planes)) {
			first, second := random.IntN(len(planes)), random.IntN(len(planes))
			planes[first].reachable |= newCardSet(second)
			planes[second].reachable |= newCardSet(first)
			paths = append(paths, [2]int{first, second})
		}
		connected, expected := newCardSet(0), route.NoPort
		for range planes {
			for member := range connected.All() {
				connected |= planes[member.Slot()].reachable
			}
		}
		if connected&newCardSet(primary) != 0 {
			expected = card1Port
		} else if connected&newCardSet(backup) != 0 {
			expected = card2Port
		}
		if actual := tracePacket(planes); actual != expected {
			t.Fatalf("with ports on cards %d and %d and the paths %v, the packet leaves on port %d, expected %d", primary, backup, paths, actual, expected)
		}
	}
}
