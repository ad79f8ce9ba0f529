package rib

import (
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"nsfr/internal/config"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/route"
)

// Neighbor holds the routes of one configured neighbor. They outlive its streams.
type Neighbor struct {
	rib      *RIB
	source   route.SourceID
	address  netip.Addr
	as       uint32
	received [route.FamilyCount]*adjRIBIn
	output   *export.Neighbor
	logger   *slog.Logger
	// malformedLogLimit limits the log lines about malformed UPDATEs.
	malformedLogLimit rate.Sometimes
	// prefixWarningLimits limits those about a family that nears its prefix limit.
	prefixWarningLimits [route.FamilyCount]rate.Sometimes
	// maximumPrefixes and maximumAttributeBytes are copies from config.
	maximumPrefixes       atomic.Pointer[config.PrefixLimits]
	maximumAttributeBytes atomic.Int64
	// baselinePathCounts is the state of recordPathCounts.
	baselinePathCounts [route.FamilyCount]atomic.Int64
	// hasLinkLocalPeer is set if the IPv6 peer address of the neighbor's port is link-local.
	hasLinkLocalPeer atomic.Bool
	// awaitsRemoval is set from PrepareRemoval until RemoveNeighbor.
	awaitsRemoval atomic.Bool
	// awaitsReset is set from PrepareReset until Reconfigure.
	awaitsReset atomic.Bool
	// needsReset is set from when a commit or a limit deletes the routes until Open.
	needsReset atomic.Bool

	receivedUpdateCount  atomic.Uint64
	routeChangeCount     atomic.Uint64
	malformedUpdateCount atomic.Uint64
	lastMalformedCause   atomic.Pointer[string]

	// mutex guards config and stream. It precedes RIB.access in the lock order.
	// Only a Commit writes config.
	mutex  sync.Mutex
	config NeighborConfig
	stream *Stream

	importWork hotloop.Step
}

// AddNeighbor adds a neighbor whose Source is not in use. In a recovering RIB,
// the unresolved entries of that source stay until SweepStale or Flush.
func (tx *Transaction) AddNeighbor(config NeighborConfig) *Neighbor {
	r := tx.rib
	n := &Neighbor{rib: r, source: config.Source, address: config.Address, as: config.AS, logger: config.Logger}
	n.output = r.exporter.NewNeighbor(n.source, n.address, n)
	n.malformedLogLimit.Interval = malformedLogInterval
	for family := range n.prefixWarningLimits {
		n.prefixWarningLimits[family].Interval = prefixWarningInterval
	}
	n.setConfig(config)
	for family, table := range r.tables {
		n.received[family] = newAdjRIBIn(table, n)
		n.received[family].isAwaited = r.selector.isLoading.Load()
	}
	r.editTopology(func(edited *topology) { edited.setNeighbor(n.source, n) })
	tx.changesRules = true
	return n
}

// AddNeighbor commits Transaction.AddNeighbor alone.
func (r *RIB) AddNeighbor(config NeighborConfig) (added *Neighbor) {
	r.Commit(func(tx *Transaction) { added = tx.AddNeighbor(config) })
	return added
}

// Reconfigure applies config, including its policies, to the routes that n has already
// received and sent. Source, Address and AS must not change.
func (tx *Transaction) Reconfigure(n *Neighbor, config NeighborConfig) {
	tx.configs[n], tx.changesRules = config, true
	if n.awaitsReset.Swap(false) {
		n.mutex.Lock()
		if n.stream != nil {
			n.stream.output.Detach()
		}
		n.mutex.Unlock()
		tx.flushNeighbor(n)
	}
}

// PrepareReset makes the next Reconfigure delete the neighbor's routes, and end the import and export
// of its stream without an error. Flush leaves the routes to it, so it must follow. The caller must then reset the session.
func (n *Neighbor) PrepareReset() {
	n.awaitsReset.Store(true)
}

// Detach ends the import and export of a new stream without an error. The caller must then reset the session.
func (s *Stream) Detach() {
	s.neighbor.mutex.Lock()
	defer s.neighbor.mutex.Unlock()
	s.neighbor.needsReset.Store(true)
	s.output.Detach()
}

// NeedsReset reports whether a commit or a limit has deleted routes of the latest session,
// which must therefore end. Its paths are incomplete, whatever state the session reports.
func (n *Neighbor) NeedsReset() bool { return n.needsReset.Load() }

func (tx *Transaction) flushNeighbor(n *Neighbor) {
	n.needsReset.Store(true)
	tx.changesRules = true
	for family, in := range n.received {
		in.modify(in.markPathsOutdated)
		n.Flush(route.Family(family))
		tx.rib.importer.compactor.request(in)
	}
}

// malformedLogInterval is the shortest time between two log lines about one neighbor's malformed UPDATEs.
const malformedLogInterval = 10 * time.Second

// setConfig applies config and the topology to everything but the Adj-RIBs-In.
func (n *Neighbor) setConfig(config NeighborConfig) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.config = config
	n.maximumPrefixes.Store(new(config.MaximumPrefixes))
	n.maximumAttributeBytes.Store(int64(config.MaximumAttributeBytes))
	n.hasLinkLocalPeer.Store(isLinkScoped(n.rib.topology.Load().getPort(config.Port).Peers[route.IPv6]))
	if n.stream != nil && !n.stream.output.IsDetached() {
		n.stream.joinGroups()
	}
}

// PrepareRemoval makes Flush leave the routes to RemoveNeighbor, which must follow. The
// session can then end first, and the routes still go in one step with the other changes.
func (n *Neighbor) PrepareRemoval() {
	n.awaitsRemoval.Store(true)
}

// RemoveNeighbor closes the stream of n, deletes its routes and frees its Source.
func (tx *Transaction) RemoveNeighbor(n *Neighbor) {
	r := tx.rib
	n.mutex.Lock()
	n.closeStream()
	n.mutex.Unlock()
	n.awaitsRemoval.Store(false)
	tx.flushNeighbor(n)
	if r.topology.Load().neighbors[n.source] == n {
		r.editTopology(func(edited *topology) { edited.setNeighbor(n.source, nil) })
	}
}
