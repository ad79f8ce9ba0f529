package rib

import (
	"context"
	"errors"
	"slices"
	"time"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/mirror"
	"nsfr/internal/wire/route"
)

// A standby can be far behind or ahead in a commit, or behind in the selection of a table transfer. A promotion suspends the export only
// for the prefixes whose installed entry is wrong, and for the latest route changes. The other work continues as on any active processor.

// maxOutdatedWaitTime is about the time in which a standby selects a full table that is not outdated.
const maxOutdatedWaitTime = 500 * time.Millisecond

var errIsOutdated = errors.New("a commit is being evaluated")

// promotionPass is the selection for which a promotion suspends the export of one table. The selection lock guards it.
type promotionPass struct {
	// ids ascend.
	ids []uint32
	// postponedChanges holds the prefixes that are left to the reselector although a neighbor may lack their last change.
	postponedChanges bitset.Set
}

// WaitForQuickPromotion is WaitSelected on a standby, except that it does not wait for the selection of a table that a commit has
// outdated. That can take seconds, in which the standby would fall behind the cards' journals, and a promotion postpones it anyway.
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

// inheritCommitWork marks as outdated the prefixes for which only the attributes differ from the mirror, if they are too many for
// route changes. The standby has then been further in a commit than the previous processor. As urgent changes, they would delay
// every later one for as long as the neighbors need to read a table. It needs the selection lock, and an empty publisher.
func (t *table) inheritCommitWork() {
	if t.mirror.differing.Len() <= mirror.MaxReroutedCount {
		return
	}
	var ids bitset.Set
	for id := range t.mirror.differing.All() {
		if state := t.states.At(id); state.attributeID != 0 && state.entry == t.mirror.Entries.At(id).Entry {
			ids.Add(id)
		}
	}
	if ids.Len() <= mirror.MaxReroutedCount {
		return
	}
	t.mutex.Lock()
	t.outdated.AddSet(&ids)
	t.retagged.AddSet(&ids)
	t.mutex.Unlock()
	t.startConfigVersion()
}

// schedulePromotionPass decides about each prefix that differs from the mirror. It does not postpone those
// of required. minSequence is the lowest watermark.
func (t *table) schedulePromotionPass(required, awaitedSources *bitset.Set, minSequence uint64) {
	pass, latest := &t.promotionPass, t.mirror.FindLatestChanges(minSequence)
	*pass = promotionPass{}
	t.addUnprogrammedChanges(latest)
	var postponedEntries bitset.Set
	for id := range t.mirror.differing.All() {
		isChanged := t.mirror.IsChangedAfter(id, minSequence)
		hasEntry := t.mirror.Entries.At(id).Entry.Source != route.NoSource
		if isChanged && !hasEntry || required.Has(id) || latest.Has(id) || !t.mayPostponeSelection(id, awaitedSources) {
			t.markDirty(id)
			pass.ids = append(pass.ids, id)
			continue
		}
		if isChanged {
			pass.postponedChanges.Add(id)
		}
		if hasEntry {
			postponedEntries.Add(id)
		}
	}
	t.export.PreparePromotion(slices.Collect(latest.All()), postponedEntries)
}

// addUnprogrammedChanges adds to latest the outdated prefixes for which the standby has selected another source than the mirror
// has. The previous processor may not have got to their input. More than mirror.MaxReroutedCount are the work of a commit, or of
// a standby's first selection. The new prefixes have a limit of their own, because no entry delivers their packets meanwhile.
func (t *table) addUnprogrammedChanges(latest *bitset.Set) {
	var added, moved bitset.Set
	for id := range t.mirror.differing.All() {
		switch installed := t.mirror.Entries.At(id).Entry.Source; {
		case !t.outdated.Has(id) || t.states.At(id).entry.Source == installed:
		case installed == route.NoSource:
			added.Add(id)
		default:
			moved.Add(id)
		}
	}
	for _, ids := range []*bitset.Set{&added, &moved} {
		if ids.Len() <= mirror.MaxReroutedCount {
			latest.AddSet(ids)
		}
	}
}

// mayPostponeSelection reports whether a promotion may leave a prefix that differs from the mirror to
// the reselector: the previous processor was further in a commit, and its entry still delivers packets.
func (t *table) mayPostponeSelection(id uint32, awaitedSources *bitset.Set) bool {
	if !t.outdated.Has(id) {
		return false
	}
	entry, topology := t.mirror.Entries.At(id).Entry, t.rib.topology.Load()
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
