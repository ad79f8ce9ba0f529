package rib

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"nsfr/internal/platform/failpoint"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

var errNotStandby = errors.New("the RIB is not a standby")

// Promotion is the state with which a standby RIB becomes active.
type Promotion struct {
	FIB           FIB
	SetInputDelay func(time.Duration)
	// Sequence is the position of the mirror, which is the base on the cards.
	Sequence uint64
	// Resumed holds the continued connections with their cards' watermarks. The
	// journal must cover every change after each of them, or after the stream's OwedPrefixes.
	Resumed map[*Stream][route.FamilyCount]Watermark
	// Restarted holds the sessions that do not continue, whose neighbors keep the routes of the previous
	// processor. Awaited holds those of them whose paths are missing until they are resent.
	Restarted, Awaited map[*Neighbor]route.FamilySet
	// LateInputs has an element for each resumed stream that lacks input. WaitSelected must precede Promote.
	LateInputs []*LateInput
	// UnconfirmedChanges accompany LateInputs. They are the FIB changes that the standby has read from the cards.
	UnconfirmedChanges []route.Change
	// FindConfig is called for each revision from a Watermark.Revision up to the current one.
	FindConfig FindConfigFunc
}

// FindConfigFunc returns the config that neighbor had in an earlier revision, or nil if that is unknown.
type FindConfigFunc func(neighbor netip.Addr, revision uint64) *NeighborConfig

// IsStandby reports whether the RIB awaits a promotion.
func (r *RIB) IsStandby() bool { return r.isStandby.Load() }

// WaitSelected returns once everything that was imported before the call is
// selected and published. On a standby, the advertised prefixes are then current.
func (r *RIB) WaitSelected(ctx context.Context) error {
	published := make(chan struct{})
	r.callWhenPublished(func() { close(published) })
	select {
	case <-published:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-r.done:
		return ErrClosed
	}
}

// PreparePromotion makes a standby publish what it has selected, so that Promote finds it idle. For
// promotionTimeout it leaves all other input to Promote, which would have to select it again.
func (r *RIB) PreparePromotion() {
	r.selector.resumeTime.Store(new(time.Now().Add(promotionTimeout)))
	r.publisher.expedite.Notify()
}

// Promote makes a standby RIB active, and closes the streams that are not resumed.
// The mirror becomes the installed state, and only the prefixes whose selection
// differs from it are programmed. It does not wait for that selection.
//
// A family with an awaited neighbor enters recovery mode with its withdrawals held,
// as after FinishLoading. Only the entries whose awaited source has no path are unresolved.
//
// Commit the current config first: the previous processor may have moved any outdated prefix to it.
//
// A resumed stream is sent each prefix that changed after its watermark, or the
// whole table if the watermark shows other rules or an unfinished transfer. Open
// new streams only after Promote has returned.
func (r *RIB) Promote(promotion Promotion) {
	r.configuration.Lock()
	defer r.configuration.Unlock()
	for neighbor := range r.topology.Load().iterateNeighbors {
		neighbor.mutex.Lock()
		if _, isResumed := promotion.Resumed[neighbor.stream]; !isResumed {
			neighbor.closeStream()
		} else {
			neighbor.stream.firstWriteSize = r.exporter.limits.maxWriteSize
		}
		neighbor.mutex.Unlock()
	}
	r.runBetweenBatches(func() {
		if !r.isStandby.Load() || !r.endStandbyRole() {
			return
		}
		r.selector.setInputDelay = promotion.SetInputDelay
		r.selector.resumeTime.Store(nil)
		r.publisher.setFIB(promotion.FIB, promotion.Sequence)
		for _, table := range r.tables {
			table.promote(&promotion)
		}
		r.suspendPacing()
		r.selector.addBarrier(r.finishPromotion)
	})
}

// finishPromotion follows the selection of every prefix that differed from the
// mirror. The streams then send those and their inherited changes in one write.
func (r *RIB) finishPromotion() {
	if !r.tables[route.IPv4].isPromoting { // See interruptForPromotion.
		return
	}
	for _, table := range r.tables {
		table.isPromoting, table.promotionPass = false, promotionPass{}
	}
	r.publisher.enqueueBarrier(publication{endsPromotion: true, barrier: func() {
		for _, table := range r.tables {
			table.export.endSuspension()
		}
		r.publisher.wakeStreams()
	}})
}

// isExportSuspended is for the publisher, which has no routes while a promotion suspends the tables, and resumes them all.
func (r *RIB) isExportSuspended() bool {
	e := &r.tables[route.IPv4].export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.isSuspended
}

// endSuspension extends each running transfer to the routes that were unknown at its
// start. No journal shows those of them that needed no programming.
func (e *exportTable) endSuspension() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isSuspended = false
	for member := range e.iterateMembers {
		if !member.holdsInheritedRoutes {
			member.beginTransfer()
		}
		if failpoint.IsEnabled("lose-resumed-withdrawal") {
			member.advertised.RetainSet(&e.present)
		}
	}
}

// endStandbyRole waits until the publisher has recorded every selection, and stops
// it from recording more. It reports false if the RIB has closed.
func (r *RIB) endStandbyRole() bool {
	ended := make(chan struct{})
	r.exporter.recordingDeadline.Store(new(time.Now().Add(maxFinalRecordingTime)))
	defer r.exporter.recordingDeadline.Store(nil)
	r.publisher.addBarrier(func() {
		r.isStandby.Store(false)
		close(ended)
	})
	select {
	case <-ended:
		return true
	case <-r.done:
		return false
	}
}

// promote needs the selection lock, and an empty publisher.
func (t *table) promote(promotion *Promotion) {
	var awaitedSources bitset.Set
	for neighbor, families := range promotion.Awaited {
		if in := neighbor.received[t.family]; families[t.family] {
			in.modify(func() { in.isAwaited = true })
			awaitedSources.Add(uint32(neighbor.source))
		}
	}
	t.isPromoting, t.isRecovering = true, awaitedSources.Len() > 0
	t.export.isRestarting.Store(t.isRecovering)
	t.rib.HoldWithdrawals(t.family, t.isRecovering)
	minSequence := promotion.Sequence
	for stream, watermarks := range promotion.Resumed {
		if stream.parameters.Families[t.family] {
			minSequence = min(minSequence, watermarks[t.family].Sequence)
		}
	}
	unknown := t.adoptMirror(&awaitedSources, minSequence, promotion)

	e := &t.export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isSuspended, e.position.sequence = true, promotion.Sequence
	e.inheritCommit()
	for neighbor := range t.rib.topology.Load().iterateNeighbors {
		if promotion.Restarted[neighbor][t.family] || promotion.Awaited[neighbor][t.family] {
			t.markAdvertisedStale(neighbor)
		}
	}
	for id := range unknown.All() {
		e.setRoute(id, 0)
	}
	journal := journalReader{mirror: t.mirror, ids: t.mirror.listChangesAfter(minSequence), lists: map[uint64]*bitset.Sparse{}}
	e.inherited.AddSet(unknown)
	e.inherited.AddSet(&e.outdated)
	e.unknown.AddSet(unknown)
	var members []*adjRIBOut
	for _, group := range e.groups {
		resumed := group.inheritUnrecorded(&t.mirror.journaled, unknown)
		for _, out := range resumed {
			out.resume(promotion.Resumed[out.stream][t.family], t.rib.selector.trimmedSequence.Load(), unknown, promotion.FindConfig)
		}
		group.inheritChanges(e, resumed, &journal, unknown)
		members = append(members, resumed...)
	}
	for _, id := range journal.ids {
		e.inherited.Remove(id)
	}
	t.assumeChangesAdvertised(members, &journal)
	t.inheritedEntries.Release()
	t.inheritedEntries, t.mirror = t.mirror.entries, nil
}

// adoptMirror gives each differing prefix its mirrored entry, and schedules its
// selection. It returns those whose advertised attributes are unknown. Each of
// them is published when it is selected or resolved, even if it has no route.
func (t *table) adoptMirror(awaitedSources *bitset.Set, minSequence uint64, promotion *Promotion) (unknown *bitset.Set) {
	t.updateMirror()
	unresolved := t.findEntriesWithoutPath(awaitedSources)
	t.mirror.differing.AddSet(unresolved)
	suspect := t.findSuspectPrefixes(promotion)
	t.mirror.differing.AddSet(suspect)
	t.schedulePromotionPass(suspect, awaitedSources, minSequence)
	unknown = new(bitset.Set)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id := range t.mirror.differing.All() {
		state, mirrored := *t.states.At(id), t.mirror.entries.At(id)
		if unresolved.Has(id) {
			unknown.Add(id)
			t.loadEntry(id, mirrored.entry)
			continue
		}
		state.entry = mirrored.entry
		mayFreeze := suspect.Has(id) && state.attributeID != 0 // A frozen route must not be advertised.
		if mayFreeze || !mirrored.hasAttributes(getFingerprint(&t.attributes.View, state.attributeID)) {
			unknown.Add(id)
			state.attributeID, state.flags = 0, state.flags|flagInherited
		}
		t.setState(id, state)
	}
	t.publishCounts()
	return unknown
}

// matchesMirror reports whether a prefix that was unresolved or inherited has the
// attributes that it had in the mirror. The caller holds t.mutex.
func (t *table) matchesMirror(id uint32) bool {
	return int(id) < t.inheritedEntries.Len() && t.inheritedEntries.At(id).hasAttributes(getFingerprint(&t.attributes.View, t.states.At(id).attributeID))
}

// inheritChanges schedules, for each of resumed, the prefixes that changed after its
// watermark. Those of unknown are left to their selection.
func (g *updateGroup) inheritChanges(e *exportTable, resumed []*adjRIBOut, journal *journalReader, unknown *bitset.Set) {
	if len(resumed) == 0 {
		return
	}
	var maxSequence uint64
	for _, out := range resumed {
		maxSequence = max(maxSequence, out.progress.watermark.Sequence)
	}
	common := journal.getChangesAfter(maxSequence)
	for id := range common.All() {
		if priority := priorityBulk; !unknown.Has(id) {
			if !e.present.Has(id) {
				priority = priorityUrgent
			}
			g.pending[priority].extend(exportPosition{e.position.version, maxSequence}).Add(id)
		}
	}
	// A crash during a publication leaves many members with the same earlier watermark.
	earlierChanges := map[uint64]*bitset.Sparse{maxSequence: {}}
	for _, out := range resumed {
		sequence := out.progress.watermark.Sequence
		if earlierChanges[sequence] == nil {
			earlierChanges[sequence] = journal.listChangesBetween(sequence, maxSequence, unknown)
		}
		switch changes, since := earlierChanges[sequence], (exportPosition{e.position.version, sequence}); {
		case changes.IsEmpty():
		case len(journal.ids) <= maxReroutedCount:
			out.backlogs[priorityUrgent].extend(since).AddSparse(changes)
		default: // The latest changes overtake these.
			var prefixes bitset.Set
			prefixes.AddSparse(changes)
			out.scheduleEarlierRoutes(&prefixes, since)
			e.reexportVersion = e.position.version + 1
		}
	}
}

// journalReader lists the changes after each distinct watermark once. Concurrent
// calls may ask only for sequences that it has listed.
type journalReader struct {
	mirror *mirror
	// ids holds the changes after the lowest watermark, in ascending order.
	ids   []uint32
	lists map[uint64]*bitset.Sparse
}

// listChangesBetween returns the prefixes, other than excluded, whose last change is after first and at most last.
func (j *journalReader) listChangesBetween(first, last uint64, excluded *bitset.Set) *bitset.Sparse {
	changes := new(bitset.Sparse)
	for id := range j.getChangesAfter(first).All() {
		if !excluded.Has(id) && !j.mirror.isChangedAfter(id, last) {
			changes.Append(id)
		}
	}
	return changes
}

func (j *journalReader) getChangesAfter(sequence uint64) *bitset.Sparse {
	if j.lists[sequence] == nil {
		list := new(bitset.Sparse)
		for _, id := range j.ids {
			if j.mirror.isChangedAfter(id, sequence) {
				list.Append(id)
			}
		}
		j.lists[sequence] = list
	}
	return j.lists[sequence]
}
