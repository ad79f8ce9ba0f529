package rib

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/wire/route"
)

var errNotStandby = errors.New("the RIB is not a standby")

// promotionTimeout is how long a standby's passes wait for an expected promotion.
const promotionTimeout = 200 * time.Millisecond

// maxFinalRecordingTime bounds the evaluation of export policies for which a promotion waits.
const maxFinalRecordingTime = 100 * time.Millisecond

// Promotion is the state with which a standby RIB becomes active.
type Promotion struct {
	FIB           FIB
	SetInputDelay func(time.Duration)
	// Sequence is the position of the mirror, which is the base on the cards.
	Sequence uint64
	// Resumed holds the continued connections with their cards' watermarks. The
	// journal must cover every change after each of them, or after the stream's PendingPrefixes.
	Resumed map[*Stream][route.FamilyCount]Watermark
	// Restarted holds the sessions that do not continue, whose neighbors keep the routes of the previous
	// processor. Awaited holds those of them whose paths are missing until they are resent.
	Restarted, Awaited map[*Neighbor]route.FamilySet
	// LateInputs has an element for each resumed stream that lacks input. WaitSelected must precede Promote.
	LateInputs []*LateInput
	// UnconfirmedChanges accompany LateInputs. They are the FIB changes that the standby has read from the cards.
	UnconfirmedChanges []route.Change
	// MayLackCommit accompanies LateInputs. It is set if an earlier revision may have selected a mirrored
	// entry, which then tells nothing about the paths of a late neighbor.
	MayLackCommit bool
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
		if watermarks, isResumed := promotion.Resumed[neighbor.stream]; !isResumed {
			neighbor.closeStream()
		} else {
			neighbor.stream.output.PrepareResume(watermarks)
		}
		neighbor.mutex.Unlock()
	}
	r.runBetweenBatches(func() {
		if !r.isStandby.Load() || !r.endStandbyRole() {
			return
		}
		r.selector.setInputDelay, r.selector.promotionEnded = promotion.SetInputDelay, make(chan struct{})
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
	close(r.selector.promotionEnded)
	r.publisher.enqueueBarrier(publication{endsPromotion: true, barrier: func() {
		for _, table := range r.tables {
			table.export.EndSuspension()
		}
		r.exporter.WakeStreams()
	}})
}

// endStandbyRole waits until the publisher has recorded every selection, and stops
// it from recording more. It reports false if the RIB has closed.
func (r *RIB) endStandbyRole() bool {
	ended := make(chan struct{})
	r.exporter.SetRecordingDeadline(new(time.Now().Add(maxFinalRecordingTime)))
	defer r.exporter.SetRecordingDeadline(nil)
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
	t.isRestarting.Store(t.isRecovering)
	t.rib.HoldWithdrawals(t.family, t.isRecovering)
	minSequence := promotion.Sequence
	for stream, watermarks := range promotion.Resumed {
		if stream.parameters.Families[t.family] {
			minSequence = min(minSequence, watermarks[t.family].Sequence)
		}
	}
	unknown := t.adoptMirror(&awaitedSources, minSequence, promotion)

	var restarted []export.RestartedNeighbor
	for neighbor := range t.rib.topology.Load().iterateNeighbors {
		if promotion.Restarted[neighbor][t.family] || promotion.Awaited[neighbor][t.family] {
			restarted = append(restarted, export.RestartedNeighbor{
				Neighbor: neighbor.output, Config: t.rib.newExportConfig(&neighbor.config),
			})
		}
	}
	t.export.Promote(&export.Promotion{
		Mirror: &t.mirror.Mirror, Records: t.attributes.View, Restarted: restarted,
		Sequence: promotion.Sequence, MinSequence: minSequence, JournalStart: t.rib.selector.trimmedSequence.Load(),
		Unknown: unknown, PostponedChanges: &t.promotionPass.postponedChanges,
		FindConfig: func(neighbor netip.Addr, revision uint64) *export.Config {
			if config := promotion.FindConfig(neighbor, revision); config != nil {
				return t.rib.newExportConfig(config)
			}
			return nil
		},
	})
	t.inheritedEntries.Release()
	t.inheritedEntries, t.mirror = t.mirror.Entries, nil
}

// adoptMirror gives each differing prefix its mirrored entry, and schedules its
// selection. It returns those whose advertised attributes are unknown. Each of
// them is published when it is selected or resolved, even if it has no route.
func (t *table) adoptMirror(awaitedSources *bitset.Set, minSequence uint64, promotion *Promotion) (unknown *bitset.Set) {
	t.updateMirror()
	if len(promotion.Resumed) > 0 {
		t.inheritCommitWork()
	}
	unresolved := t.findEntriesWithoutPath(awaitedSources)
	t.mirror.differing.AddSet(unresolved)
	suspect := t.findSuspectPrefixes(promotion)
	t.mirror.differing.AddSet(suspect)
	t.schedulePromotionPass(suspect, awaitedSources, minSequence)
	unknown = new(bitset.Set)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id := range t.mirror.differing.All() {
		state, mirrored := *t.states.At(id), t.mirror.Entries.At(id)
		if unresolved.Has(id) {
			unknown.Add(id)
			t.loadEntry(id, mirrored.Entry)
			continue
		}
		state.entry = mirrored.Entry
		mayFreeze := suspect.Has(id) && state.attributeID != 0 // A frozen route must not be advertised.
		if mayFreeze || !mirrored.HasAttributes(t.getFingerprint(state.attributeID)) {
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
	return int(id) < t.inheritedEntries.Len() && t.inheritedEntries.At(id).HasAttributes(t.getFingerprint(t.states.At(id).attributeID))
}
