package rib

import (
	"context"
	"errors"
	"slices"
	"time"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// A standby can be far behind in a commit or in the selection of a table transfer. A promotion suspends the export only for the
// prefixes whose installed entry is wrong, and for the latest route changes. The other work continues as on any active processor.

// maxReroutedCount is the number of prefixes that a successor takes for the latest route changes. It covers seconds of a burst.
const maxReroutedCount = 16384

// maxOutdatedWaitTime is about the time in which a standby selects a full table that is not outdated.
const maxOutdatedWaitTime = 500 * time.Millisecond

var errIsOutdated = errors.New("a commit is being evaluated")

// promotionPass is the selection for which a promotion suspends the export of one table. The selection lock guards it.
type promotionPass struct {
	// ids ascend.
	ids []uint32
	// deferredChanges holds the prefixes that are left to the reselector although a neighbor may lack their last change.
	deferredChanges bitset.Set
}

// WaitForQuickPromotion is WaitSelected on a standby, except that it does not wait for the selection of a table that a commit has
// outdated. That can take seconds, in which the standby would fall behind the cards' journals, and a promotion defers it anyway.
func (r *RIB) WaitForQuickPromotion(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(maxOutdatedWaitTime, func() {
		if r.hasOutdatedPrefixes() {
			cancel(errIsOutdated)
		}
	})
	defer timer.Stop()
	if err := r.WaitSelected(ctx); !errors.Is(context.Cause(ctx), errIsOutdated) {
		return err
	}
	return nil
}

// recordSourceChange follows a journaled change that has added the route of id, removed it or replaced its source.
func (m *mirror) recordSourceChange(id uint32) {
	if len(m.rerouted) == 2*maxReroutedCount {
		m.rerouted = slices.Delete(m.rerouted, 0, maxReroutedCount)
	}
	m.rerouted = append(m.rerouted, id)
}

// findLatestChanges returns the latest prefixes of mirror.rerouted that have changed after sequence.
func (m *mirror) findLatestChanges(sequence uint64) *bitset.Set {
	latest := new(bitset.Set)
	if m.journaled.Len() <= maxReroutedCount {
		latest.AddAll(m.listChangesAfter(sequence))
		return latest
	}
	for _, id := range m.rerouted[max(len(m.rerouted)-maxReroutedCount, 0):] {
		if m.isChangedAfter(id, sequence) {
			latest.Add(id)
		}
	}
	return latest
}

// schedulePromotionPass decides about each prefix that differs from the mirror. It does not defer those
// of required. minSequence is the lowest watermark.
func (t *table) schedulePromotionPass(required, awaitedSources *bitset.Set, minSequence uint64) {
	pass, latest := &t.promotionPass, t.mirror.findLatestChanges(minSequence)
	*pass = promotionPass{}
	for id := range t.mirror.differing.All() {
		isChanged := t.mirror.isChangedAfter(id, minSequence)
		isWithdrawn := isChanged && t.mirror.entries.At(id).entry.Source == route.NoSource
		switch {
		case isWithdrawn || required.Has(id) || latest.Has(id) || !t.mayDeferSelection(id, awaitedSources):
			t.markDirty(id)
			pass.ids = append(pass.ids, id)
		case isChanged:
			pass.deferredChanges.Add(id)
		}
	}
	t.export.mutex.Lock()
	defer t.export.mutex.Unlock()
	t.export.inheritedChanges = slices.Collect(latest.All())
}

// mayDeferSelection reports whether a promotion may leave a prefix that differs from the mirror to
// the reselector: the previous processor was further in a commit, and its entry still delivers packets.
func (t *table) mayDeferSelection(id uint32, awaitedSources *bitset.Set) bool {
	if !t.outdated.Has(id) {
		return false
	}
	entry, topology := t.mirror.entries.At(id).entry, t.rib.topology.Load()
	in := topology.getAdjRIBIn(entry.Source, t.family)
	if in == nil {
		return entry.Source == route.NoSource
	}
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	return (in.paths.Get(id) != 0 || awaitedSources.Has(uint32(entry.Source))) && topology.isPortUp(entry.Port, t.family)
}

// interruptForPromotion ends a promotion within a long pass. It follows a turn of the urgent prefixes.
func (r *RIB) interruptForPromotion() {
	if !r.tables[route.IPv4].isPromoting {
		return
	}
	for _, t := range r.tables {
		t.selectAtOnce(t.promotionPass.ids)
	}
	r.finishPromotion()
}

// expediteInheritedChanges follows the publication of the promotion's pass.
func (t *table) expediteInheritedChanges() {
	e := &t.export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	t.expediteChanges(func() []uint32 { return e.inheritedChanges })
	for member := range e.iterateMembers {
		moveToUrgent(&member.postponed, e.inheritedChanges)
	}
	t.expediteUrgentSelection(slices.Values(slices.DeleteFunc(e.inheritedChanges, func(id uint32) bool { return !e.outdated.Has(id) })))
	e.inheritedChanges = nil
}
