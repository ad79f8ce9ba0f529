package linecard

import (
	"cmp"
	"io"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/wire/route"
)

// A walk of the FIB pauses for about half of its time, which leaves the CPU to
// forwarding. It cannot use scheduling.Throttle, because its client may block it.
const (
	entriesPerPause = 4096
	walkPause       = time.Millisecond
)

// GetCardStatus implements api.CardBackend.
func (c *card) GetCardStatus() api.CardStatus {
	view, table := c.view.Load(), c.replica.GetStatus()
	status := api.CardStatus{
		Slot:            c.slot,
		Epoch:           view.Epoch,
		ProcessorLive:   view.ProcessorLive,
		FIBEpoch:        table.Position.Epoch,
		FIBSequence:     table.Position.Sequence,
		IPv4PrefixCount: table.RouteCounts[route.IPv4],
		IPv6PrefixCount: table.RouteCounts[route.IPv6],
		FIBChangeCount:  table.ChangeCount,
		StaleEpochCount: c.server.GetRejectedCount() + c.relay.GetRejectedCount(),
		DropCounts:      c.plane.GetDropCounts(),
		Ports:           []api.PortStatus{},
		BFDSessions:     []api.BFDSession{},
		Deadlines:       listDeadlines(c.replica.GetDirectory()),
	}
	if c.node != nil { // openCard does not open it.
		vote := c.node.GetStatus()
		status.VotedRevision = vote.GetVotedRevision()
	}
	if cpu, isPinned := c.loop.GetPinnedCPU(); isPinned {
		status.PinnedCPU = &cpu
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status.Ready, status.Reason = c.availability.isInService(), c.availability.reason
	status.SocketBufferBytes, status.RequestedSocketBufferBytes = c.plane.GetSocketBufferSize(), dataplane.SocketBufferSize
	status.ISISAdjacencies = c.describeAdjacencies()
	status.NextHopChangeCount = table.NextHopChangeCount
	status.UnreachableCards = listSlots(c.cutCards)
	for _, port := range c.ports {
		counters, _ := c.plane.GetPortCounters(port.ID)
		status.ReceivedPacketCount += counters.ReceivedCount
		status.SentPacketCount += counters.SentCount
		status.Ports = append(status.Ports, api.PortStatus{
			Name: port.Name, Up: port.getDownFamilies() != route.NewFamilySet(route.Families[:]...), Reason: port.getDownReason(),
			ReceivedPacketCount: counters.ReceivedCount, SentPacketCount: counters.SentCount,
			ReceivedBytes: counters.ReceivedBytes, SentBytes: counters.SentBytes, Interface: port.Ethernet.Interface,
		})
		for _, family := range route.Families {
			if path := &port.paths[family]; path.session != nil {
				status.BFDSessions = append(status.BFDSessions, path.describe(&port.Port, port.getBFDPeer(family)))
			}
		}
	}
	return status
}

// listDeadlines returns the running grace deadlines, ordered by neighbor and family.
func listDeadlines(directory fib.Directory) []api.GraceDeadline {
	deadlines := []api.GraceDeadline{}
	for _, neighbor := range directory.Neighbors {
		for family, state := range neighbor.Families {
			for _, deadline := range []fib.Deadline{state.StaleDeadline, state.RecoveryDeadline} {
				if !deadline.IsZero() {
					deadlines = append(deadlines, api.GraceDeadline{Neighbor: neighbor.Address, Family: route.Family(family), Deadline: deadline.Time})
				}
			}
		}
	}
	slices.SortFunc(deadlines, func(a, b api.GraceDeadline) int {
		return cmp.Or(a.Neighbor.Compare(b.Neighbor), cmp.Compare(a.Family, b.Family), a.Deadline.Compare(b.Deadline))
	})
	return deadlines
}

// LookupFIB implements api.CardBackend.
func (c *card) LookupFIB(prefix netip.Prefix) (api.FIBEntry, bool) {
	match, found := c.replica.LookupPrefix(prefix)
	if !found {
		return api.FIBEntry{}, false
	}
	directory := c.replica.GetDirectory()
	entry := newEntryDescriber(directory, c.replica).describeRoute(match)
	if hop := c.replica.FindNextHop(match.Entry.Port); len(hop.Paths) > 0 {
		entry.Resolution = new(api.DescribeNextHop(hop, directory.Ports))
	}
	return entry, true
}

// WalkFIB implements api.CardBackend.
func (c *card) WalkFIB(visit func(api.FIBEntry) error) error {
	return c.replica.BorrowForwardingSnapshot(func(snapshot fib.Snapshot) error {
		var visitErr error
		count, describer := 0, newEntryDescriber(snapshot.Directory, &snapshot)
		err := snapshot.Routes.Walk(func(change route.Change) {
			if visitErr != nil {
				return
			}
			visitErr = visit(describer.describeRoute(change))
			if count++; count%entriesPerPause == 0 {
				time.Sleep(walkPause)
			}
		})
		return cmp.Or(visitErr, err)
	})
}

// WriteFIBDump implements api.CardBackend.
func (c *card) WriteFIBDump(writer io.Writer) error {
	return c.replica.BorrowForwardingSnapshot(func(snapshot fib.Snapshot) error {
		_, err := snapshot.WriteTo(writer)
		return err
	})
}
