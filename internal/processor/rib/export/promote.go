package export

import (
	"net/netip"
	"slices"

	"nsfr/internal/platform/failpoint"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/processor/rib/mirror"
	"nsfr/internal/wire/route"
)

// Promotion is the state with which the Table of a standby becomes active.
type Promotion struct {
	// Mirror has the journal, and Records the routes that this refers to.
	Mirror  *mirror.Mirror
	Records intern.View
	// Sequence is the position of Mirror, and MinSequence the lowest watermark. The journal has the changes after JournalStart.
	Sequence, MinSequence, JournalStart uint64
	// Unknown holds the prefixes whose advertised attributes are unknown. Each will be published, even if it has no route.
	Unknown *bitset.Set
	// PostponedChanges holds the outdated prefixes whose last change a neighbor may lack, and which are selected only later.
	PostponedChanges *bitset.Set
	Restarted        []RestartedNeighbor
	// FindConfig returns the config that neighbor had in an earlier revision, or nil if that is unknown.
	FindConfig func(neighbor netip.Addr, revision uint64) *Config
}

// RestartedNeighbor is a neighbor whose session does not continue, and which retains the routes of the previous processor.
type RestartedNeighbor struct {
	Neighbor *Neighbor
	Config   *Config
}

// PrepareResume precedes Promote for a connection that continues from watermarks. Every other stream must be detached.
func (s *Stream) PrepareResume(watermarks [route.FamilyCount]Watermark) {
	s.resumedWatermarks, s.firstWriteSize = watermarks, s.exporter.Limits.MaxWriteSize
}

// PreparePromotion precedes Promote. It takes the latest route changes that a neighbor may lack, which precede a re-export,
// and keeps postponedEntries, the prefixes with a FIB entry whose selection the promotion postpones.
func (t *Table) PreparePromotion(latestChanges []uint32, postponedEntries bitset.Set) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.inheritedChanges, t.postponedEntries = latestChanges, postponedEntries
}

// IsEntryPostponed reports whether the last PreparePromotion, which the caller excludes, had id among its postponedEntries.
func (t *Table) IsEntryPostponed(id uint32) bool { return t.postponedEntries.Has(id) }

// Promote resumes each attached stream from its watermark, and suspends all of them until EndSuspension.
// The caller excludes selection, and has published every route.
func (t *Table) Promote(promotion *Promotion) {
	unknown := promotion.Unknown
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isSuspended, t.isPromoted, t.position.sequence = true, true, promotion.Sequence
	t.inheritCommit()
	for _, restarted := range promotion.Restarted {
		t.markStale(restarted.Neighbor, restarted.Config)
	}
	for id := range unknown.All() {
		t.setRoute(id, 0)
	}
	journal := promotion.Mirror.NewChangeReader(promotion.MinSequence)
	t.inherited.AddSet(unknown)
	t.inherited.AddSet(&t.outdated)
	t.unknown.AddSet(unknown)
	var members []*adjRIBOut
	for _, group := range t.groups {
		resumed := group.inheritUnrecorded(promotion)
		for _, out := range resumed {
			out.resume(promotion)
		}
		group.inheritChanges(t, resumed, journal, unknown)
		members = append(members, resumed...)
	}
	for _, id := range journal.IDs {
		t.inherited.Remove(id)
	}
	t.assumeChangesAdvertised(members, promotion)
}

// inheritChanges schedules, for each of resumed, the prefixes that changed after its
// watermark. Those of unknown are left to their selection.
func (g *updateGroup) inheritChanges(t *Table, resumed []*adjRIBOut, journal *mirror.ChangeReader, unknown *bitset.Set) {
	if len(resumed) == 0 {
		return
	}
	var maxSequence uint64
	for _, out := range resumed {
		maxSequence = max(maxSequence, out.progress.watermark.Sequence)
	}
	common := journal.GetChangesAfter(maxSequence)
	for id := range common.All() {
		if priority := priorityBulk; !unknown.Has(id) {
			if !t.present.Has(id) {
				priority = priorityUrgent
			}
			g.pending[priority].extend(exportPosition{t.position.version, maxSequence}).Add(id)
		}
	}
	// A crash during a publication leaves many members with the same earlier watermark.
	earlierChanges := map[uint64]*bitset.Sparse{maxSequence: {}}
	for _, out := range resumed {
		sequence := out.progress.watermark.Sequence
		if earlierChanges[sequence] == nil {
			earlierChanges[sequence] = journal.ListChangesBetween(sequence, maxSequence, unknown)
		}
		switch changes, since := earlierChanges[sequence], (exportPosition{t.position.version, sequence}); {
		case changes.IsEmpty():
		case len(journal.IDs) <= mirror.MaxReroutedCount:
			out.backlogs[priorityUrgent].extend(since).AddSparse(changes)
		default: // The latest changes preempt these.
			var prefixes bitset.Set
			prefixes.AddSparse(changes)
			out.scheduleEarlierRoutes(&prefixes, since)
			t.reexportVersion = t.position.version + 1
		}
	}
}

// IsSuspended reports whether a promotion stops the streams. It suspends all tables before the next publication.
func (x *Exporter) IsSuspended() bool {
	t := x.tables[route.IPv4]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isSuspended
}

// PrepareFirstWrite follows the publication of the promotion's selection. It encodes batches while the cards install that.
func (t *Table) PrepareFirstWrite() {
	t.expediteInheritedChanges()
	t.encodeSmallBatches()
}

func (t *Table) expediteInheritedChanges() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.expediteChanges(func() []uint32 { return t.inheritedChanges })
	for member := range t.iterateMembers {
		moveToUrgent(&member.postponed, t.inheritedChanges)
	}
	t.locRIB.ExpediteUrgentSelection(slices.Values(slices.DeleteFunc(t.inheritedChanges, func(id uint32) bool {
		return !t.outdated.Has(id)
	})))
	t.inheritedChanges = nil
}

// EndSuspension extends each running transfer to the routes that were unknown at its
// start. No journal shows those of them that needed no programming.
func (t *Table) EndSuspension() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isSuspended = false
	for member := range t.iterateMembers {
		if !member.hasInheritedRoutes {
			member.beginTransfer()
		}
		if failpoint.IsEnabled("lose-resumed-withdrawal") {
			member.advertised.IntersectSet(&t.present)
		}
	}
}

// ForgetTakeover follows a demotion. It drops what a promotion has left, and ends the hold of withdrawals.
func (t *Table) ForgetTakeover() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.inherited, t.unknown, t.hold = bitset.Set{}, bitset.Set{}, withdrawalHold{requestCount: t.hold.requestCount + 1}
}
