package rib

import (
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"nsfr/internal/wire/route"
)

// Neighbor holds the routes of one configured neighbor. They outlive its streams.
type Neighbor struct {
	rib      *RIB
	source   route.SourceID
	address  netip.Addr
	as       uint32
	received [route.FamilyCount]*adjRIBIn
	// sent holds the tables of the current stream, for GetCounters.
	sent   [route.FamilyCount]atomic.Pointer[adjRIBOut]
	logger *slog.Logger
	// malformedLogLimit limits the log lines about malformed UPDATEs.
	malformedLogLimit rate.Sometimes
	// maximumPrefixes and maximumAttributeBytes are copies from config.
	maximumPrefixes, maximumAttributeBytes atomic.Int64
	// hasLinkLocalPeer is set if the IPv6 peer address of the neighbor's port is link-local.
	hasLinkLocalPeer atomic.Bool

	receivedUpdateCount, sentUpdateCount atomic.Uint64
	routeChangeCount                     atomic.Uint64
	malformedUpdateCount                 atomic.Uint64
	lastMalformedCause                   atomic.Pointer[string]

	// mutex guards config and stream. It precedes RIB.access in the lock order.
	mutex  sync.Mutex
	config NeighborConfig
	stream *Stream

	importWork, exportWork workStep
}

// AddNeighbor adds a neighbor whose Source is not in use. In a recovering RIB,
// the unresolved entries of that source stay until SweepStale or Flush.
func (r *RIB) AddNeighbor(config NeighborConfig) *Neighbor {
	r.configuration.Lock()
	defer r.configuration.Unlock()
	n := &Neighbor{rib: r, source: config.Source, address: config.Address, as: config.AS, config: config, logger: config.Logger}
	n.malformedLogLimit.Interval = malformedLogInterval
	for family, table := range r.tables {
		n.received[family] = newAdjRIBIn(table, n)
	}
	n.updateRules()
	r.runBetweenBatches(func() {
		for _, in := range n.received {
			in.isAwaited = r.selector.isLoading
		}
		r.editTopology(func(edited *topology) { edited.setNeighbor(n.source, n) })
	})
	r.importer.limiter.updateLimits(r)
	return n
}

// Reconfigure applies config, including its policies, to the routes already
// received and sent. Source, Address and AS must not change.
func (n *Neighbor) Reconfigure(config NeighborConfig) {
	n.mutex.Lock()
	n.config = config
	n.updateRules()
	n.mutex.Unlock()
	n.rib.importer.limiter.updateLimits(n.rib)
	n.rib.importer.waitForLimitCheck(n, nil)
}

// malformedLogInterval is the shortest time between two log lines about one neighbor's malformed UPDATEs.
const malformedLogInterval = 10 * time.Second

// reportMalformedUpdates counts and logs UPDATEs that were treated as withdrawals (RFC 7606 section 6).
func (n *Neighbor) reportMalformedUpdates(count uint64, lastCause error) {
	n.lastMalformedCause.Store(new(lastCause.Error()))
	totalCount := n.malformedUpdateCount.Add(count)
	if n.logger != nil && !n.rib.isStandby.Load() {
		n.malformedLogLimit.Do(func() { n.logger.Warn("malformed UPDATE", "error", lastCause, "total_count", totalCount) })
	}
}

// updateRules applies n.config and the topology. The caller holds n.mutex.
func (n *Neighbor) updateRules() {
	n.maximumPrefixes.Store(int64(n.config.MaximumPrefixes))
	n.maximumAttributeBytes.Store(int64(n.config.MaximumAttributeBytes))
	n.hasLinkLocalPeer.Store(isLinkScoped(n.rib.topology.Load().getPort(n.config.Port).Peers[route.IPv6]))
	for _, in := range n.received {
		in.modify(func() { in.configure(&n.config) })
	}
	if n.stream != nil {
		n.stream.joinGroups()
	}
}

// Remove closes the neighbor's stream, deletes its routes and frees its Source.
func (n *Neighbor) Remove() {
	r := n.rib
	r.configuration.Lock()
	defer r.configuration.Unlock()
	n.mutex.Lock()
	n.closeStream()
	n.mutex.Unlock()
	for _, family := range route.Families {
		n.Flush(family)
		r.importer.compactor.request(n.received[family])
	}
	r.runBetweenBatches(func() {
		if r.topology.Load().neighbors[n.source] == n {
			r.editTopology(func(edited *topology) { edited.setNeighbor(n.source, nil) })
		}
	})
	r.importer.limiter.updateLimits(r)
}
