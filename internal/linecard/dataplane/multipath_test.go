package dataplane

import (
	"slices"
	"testing"

	"nsfr/internal/wire/route"
)

// newRemotePorts returns a table whose ports, from route.FirstPort on, are on cards.
func newRemotePorts(cards ...int) (table *egressTable, ports []route.PortID) {
	table = &egressTable{nextHops: make([]nextHop, route.FirstPort)}
	for _, card := range cards {
		ports, table.nextHops = append(ports, route.PortID(len(table.nextHops))), append(table.nextHops, nextHop{slot: card, card: card})
	}
	return table, ports
}

func TestMembersShareTheFlowsAndALossMovesOnlyItsOwn(t *testing.T) {
	const flowCount = 12_000
	table, members := newRemotePorts(1, 2, 3, 4)
	flowCounts, movedCounts := map[route.PortID]int{}, map[route.PortID]int{}
	for flow := range uint32(flowCount) {
		port, backup := table.selectMembers(members, flow, route.IPv4)
		flowCounts[port]++
		expected := port
		if port == members[0] {
			expected = backup
			movedCounts[backup]++
		}
		if next, _ := table.selectMembers(members[1:], flow, route.IPv4); next != expected || backup == port {
			t.Fatalf("flow %d has %d with backup %d, and %d without member %d", flow, port, backup, next, members[0])
		}
	}
	for _, member := range members[1:] {
		if flowCounts[member] < flowCount/4*9/10 || movedCounts[member] < flowCount/12*9/10 {
			t.Errorf("member %d has %d of %d flows, and gains %d", member, flowCounts[member], flowCount, movedCounts[member])
		}
	}
}

func TestBackupMemberIsUsableAndOnAnotherCard(t *testing.T) {
	table, members := newRemotePorts(1, 1, 2, 3)
	table.nextHops[members[3]].isDead = true
	for flow := range uint32(100) {
		port, backup := table.selectMembers(members, flow, route.IPv6)
		if slices.Contains(members[:2], port) && backup != members[2] || backup == members[3] {
			t.Fatalf("flow %d has port %d and backup %d among %v", flow, port, backup, members)
		}
	}
}
