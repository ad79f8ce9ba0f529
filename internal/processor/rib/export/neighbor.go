package export

import (
	"net/netip"
	"sync/atomic"

	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/route"
)

// Neighbor holds the Adj-RIBs-Out of one neighbor, which outlive its streams. The caller serializes the
// changes of its stream and config: Stream.Attach, Configure and Detach, MarkStale and CopyPendingPrefixes.
type Neighbor struct {
	// Owner is the caller's value for the neighbor. Export does not use it.
	Owner any
	// Work is running while the neighbor's stream is neither idle nor in a Write.
	Work hotloop.Step

	exporter *Exporter
	source   route.SourceID
	address  netip.Addr
	// sent holds the Adj-RIBs-Out of the current stream.
	sent [route.FamilyCount]atomic.Pointer[adjRIBOut]
	// absent holds those from the end of a stream until the next one or ClearStale. Table.mutex guards each.
	absent          [route.FamilyCount]*adjRIBOut
	sentUpdateCount atomic.Uint64
}

// NewNeighbor returns a neighbor that holds no routes.
func (x *Exporter) NewNeighbor(source route.SourceID, address netip.Addr, owner any) *Neighbor {
	return &Neighbor{Owner: owner, exporter: x, source: source, address: address}
}

// GetUpdateCount returns the number of UPDATEs that all streams have written. It takes no lock.
func (n *Neighbor) GetUpdateCount() uint64 { return n.sentUpdateCount.Load() }

// GetAdvertisedCount returns the number of prefixes that the current stream has advertised. It takes no lock.
func (n *Neighbor) GetAdvertisedCount(family route.Family) int {
	if out := n.sent[family].Load(); out != nil {
		return int(out.advertisedCount.Load())
	}
	return 0
}

// HasUrgentChanges reports whether the neighbor's stream has yet to write the
// withdrawal or replacement of a route that no longer exists.
func (n *Neighbor) HasUrgentChanges() bool {
	for family := range n.sent {
		if out := n.sent[family].Load(); out != nil && (out.hasUrgentTask() || out.stream.hasUrgentOutput.Load()) {
			return true
		}
	}
	return false
}

// WatchStreams returns a function that reports whether a stream has been attached or detached since.
func (n *Neighbor) WatchStreams() (hasChanged func() bool) {
	loadSent := func() (sent [route.FamilyCount]*adjRIBOut) {
		for family := range sent {
			sent[family] = n.sent[family].Load()
		}
		return sent
	}
	initial := loadSent()
	return func() bool { return loadSent() != initial }
}

// FindStream returns the attached stream if it carries family, and otherwise nil. It takes no lock.
func (n *Neighbor) FindStream(family route.Family) *Stream {
	if out := n.sent[family].Load(); out != nil {
		return out.stream
	}
	return nil
}
