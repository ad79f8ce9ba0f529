package rib

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/paged"
)

// exportTable is the part of a Loc-RIB that the cards hold, with the update
// groups that advertise it.
type exportTable struct {
	// isRestarting is set while the table is in recovery mode or has unresolved entries.
	isRestarting atomic.Bool
	// sharedByteCount is the total size of the batches encoded for several members.
	sharedByteCount atomic.Int64
	// hasOutdated is set while outdated is not empty.
	hasOutdated atomic.Bool

	// mutex guards the following fields, every updateGroup, and the scheduling
	// state of every adjRIBOut.
	mutex        sync.Mutex
	position     exportPosition
	attributeIDs paged.Array[uint32]
	// present holds the prefixes whose attribute ID is not 0.
	present bitset.Set
	// outdated holds the prefixes whose selection under configVersion, which counts the commits,
	// is unpublished and may differ. Writers of configVersion also hold the selection lock.
	outdated      bitset.Set
	configVersion uint32
	overtaken     overtakenRoutes
	// reexportVersion, unless 0, is the version of the last publication that was part of a re-export.
	reexportVersion uint64
	// inheritedChanges holds, during a promotion, the latest route changes that a neighbor may lack.
	inheritedChanges []uint32
	// revision is the argument of SetRevision.
	revision uint64
	// replacedExports holds each element of a chain commitState.unchecked. None is empty.
	replacedExports []*replacedExport
	// getEarlierPolicies is nil unless the routes are provisional: see RIB.RestrictExport.
	getEarlierPolicies func(neighbor netip.Addr) []*policy.Policy
	// inherited holds the prefixes that were outdated, unknown or unrecorded at a promotion, and
	// which every resumed stream had been sent, until their routes change.
	inherited bitset.Set
	// unknown holds the prefixes whose routes a promotion has not known, until their publication, the last at knownVersion.
	unknown      bitset.Set
	knownVersion uint64
	groups       map[groupID]*updateGroup
	hold         withdrawalHold
	// isSuspended stops every stream from a promotion until its differences are published.
	isSuspended bool
}

// groupKey is everything that an encoded UPDATE depends on, except the local
// next hop.
type groupKey struct {
	local          identity
	policy         policy.Fingerprint
	maxMessageSize int
	// nextHopSize is the length of the local next hop's field, and 0 if the port
	// has no address in the family.
	nextHopSize   int
	hasFourByteAS bool
	isInternal    bool
	isClient      bool
	keepsNextHop  bool
	// keepsReflectedNextHop limits next-hop-self to the routes that enter the AS here (RFC 4456 section 10).
	keepsReflectedNextHop bool
	isDrained             bool
}

// exportRules turn a Loc-RIB record into what a neighbor gets. They are immutable.
type exportRules struct {
	key    groupKey
	policy boundPolicy
}

// groupID is the key of an updateGroup's rules, and the hash of its filters.
type groupID struct {
	rules   groupKey
	filters policy.Fingerprint
}

// updateGroup is a set of streams that get the same UPDATEs. The first member
// that runs out of work encodes the pending prefixes for all.
type updateGroup struct {
	id    groupID
	rules *exportRules
	// filters must pass a provisional route too.
	filters []*exportRules
	members []*adjRIBOut
	pending [priorityCount]dirtySet
}

// publish makes routes, which the cards hold as of sequence, available to the
// streams. It locks once, because each turn can wait behind every encoder.
func (t *table) publish(routes []publishedRoute, firstSequence, sequence uint64) {
	t.rib.publisher.publishMutex.Lock()
	defer t.rib.publisher.publishMutex.Unlock()
	routes, since := t.removeOvertakenRoutes(routes, firstSequence)
	e, comparisons, replaced := &t.export, t.compareRoutes(routes), t.findReplacedRoutes(routes)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.position = exportPosition{e.position.version + 1, sequence}
	if e.outdated.Len() > 0 {
		e.reexportVersion = e.position.version
	}
	for _, published := range routes {
		e.setRoute(published.id, published.attributeID)
		if !published.flags.has(routeMatchesMirror | routeIsUnchanged) {
			e.inherited.Remove(published.id)
		}
		if published.configVersion == e.configVersion {
			e.outdated.Remove(published.id)
		}
		e.recordKnownRoute(&published)
		e.hold.observeRoute(published)
	}
	e.recordReplacedRoutes(replaced)
	for _, group := range e.groups {
		group.addRoutes(routes, comparisons, since)
	}
	e.finishOutdatedRoutes(routes)
	e.overtaken.finishPublication()
	for _, group := range e.groups {
		group.expediteWithdrawals(comparisons, since)
	}
	t.expediteChanges(func() []uint32 { return listRouteChanges(routes) })
	t.sendExpressWithdrawals(routes)
	e.hasOutdated.Store(e.outdated.Len() > 0)
}

func (e *exportTable) setRoute(id, attributeID uint32) {
	if *e.attributeIDs.At(id) = attributeID; attributeID != 0 {
		e.present.Add(id)
	} else {
		e.present.Remove(id)
	}
}

// addRoutes schedules those of routes that the members would notice.
func (g *updateGroup) addRoutes(routes []publishedRoute, comparisons *routeComparisons, since exportPosition) {
	if slices.ContainsFunc(g.members, func(member *adjRIBOut) bool { return member.unchecked != nil }) {
		g.addRoutesInCommit(routes, comparisons, since)
		return
	}
	for index := range routes {
		if published := &routes[index]; comparisons.isChanged(g.rules, g.rules, published, index) {
			g.addRoute(published, since)
		}
	}
}

func (g *updateGroup) addRoute(published *publishedRoute, since exportPosition) {
	urgent, bulk := &g.pending[priorityUrgent], &g.pending[priorityBulk]
	if published.flags.has(routeIsUrgent) || urgent.Has(published.id) {
		urgent.extend(since).Add(published.id)
		bulk.Remove(published.id)
	} else {
		bulk.extend(since).Add(published.id)
	}
}

// encodeSmallBatches serves the groups that have an idle member. A stream then
// wakes once, and does not wait for an encoder. After maxEncodeTime it leaves the rest to the streams.
func (t *table) encodeSmallBatches() {
	e := &t.export
	var claims []func(*encoder) bool
	e.mutex.Lock()
	for _, group := range e.groups {
		for priority := range priorityCount {
			dirty := &group.pending[priority]
			isDue := func() bool {
				return dirty.Len() > 0 && dirty.Len() <= t.rib.exporter.limits.smallBatchSize &&
					slices.ContainsFunc(group.members, func(member *adjRIBOut) bool { return member.isIdle(priority) })
			}
			if isDue() {
				claims = append(claims, func(encoder *encoder) bool {
					if !isDue() {
						return false
					}
					t.newBatch(dirty, encoder)
					group.distributeBatch(encoder, priority, dirty)
					return true
				})
			}
		}
	}
	e.mutex.Unlock()
	start := time.Now()
	t.rib.runInParallel(len(claims), func(index int) {
		if time.Since(start) <= maxEncodeTime {
			_ = t.encodeNextBatch(claims[index]) // The RIB does not close while the publisher runs.
		}
	})
}

func (e *exportTable) wakeMembers() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for member := range e.iterateMembers {
		if !e.isSuspended {
			member.wake.Notify()
		}
	}
}

func (e *exportTable) iterateMembers(yield func(*adjRIBOut) bool) {
	for _, group := range e.groups {
		for _, member := range group.members {
			if !yield(member) {
				return
			}
		}
	}
}
