package processor

import (
	"iter"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/wire/route"
)

const (
	// loadBatchSize is the number of read-back entries in one call of the RIB.
	loadBatchSize = 4096
	// imminentExpiry is how near a neighbor's deadline must be for its entries to
	// load first. An entry cannot be withdrawn until it is loaded.
	imminentExpiry = 5 * time.Second
)

// loadSnapshot gives the RIB the FIB that was read back. Sessions import meanwhile.
func (a *active) loadSnapshot(snapshot fib.Snapshot) error {
	var isImminent [fib.MaxSource + 1]route.FamilySet
	hasExpiry := len(snapshot.Expired) > 0
	for source, neighbor := range snapshot.Directory.Neighbors {
		for family, state := range neighbor.Families {
			if deadline := state.GetNextDeadline(); !deadline.IsZero() && time.Until(deadline) < imminentExpiry {
				isImminent[source][family], hasExpiry = true, true
			}
		}
	}
	isExpiring := func(change route.Change) bool { return isImminent[change.Entry.Source][change.Prefix.Family] }
	if err := a.loadExpired(snapshot); err != nil {
		return err
	}
	if hasExpiry {
		if err := loadBatches(a.rib.LoadInstalled, snapshot.Routes, snapshot.Annotations, isExpiring); err != nil {
			return err
		}
	} else {
		// This can take 2 s, during which no new path would replace an expired one.
		a.rib.WaitForPrefixes(snapshot.RouteCounts)
	}
	isRemaining := func(change route.Change) bool { return !isExpiring(change) }
	if err := loadBatches(a.rib.LoadInstalled, snapshot.Routes, snapshot.Annotations, isRemaining); err != nil {
		return err
	}
	a.rib.FinishLoading()
	return nil
}

// loadExpired withdraws or replaces the routes that the cards removed at a deadline.
func (a *active) loadExpired(snapshot fib.Snapshot) error {
	return loadBatches(a.rib.LoadExpired, snapshot.Expired, fib.Annotations{}, func(route.Change) bool { return true })
}

func loadBatches(load func([]route.Change) error, changes fib.Changes, annotations fib.Annotations, matches func(route.Change) bool) error {
	for batch := range iterateBatches(changes, annotations, matches) {
		if err := load(batch); err != nil {
			return err
		}
	}
	return nil
}

// iterateBatches yields the matching changes, which must be well formed, in one reused slice.
func iterateBatches(changes fib.Changes, annotations fib.Annotations, matches func(route.Change) bool) iter.Seq[[]route.Change] {
	return func(yield func([]route.Change) bool) {
		batch, isStopped := make([]route.Change, 0, loadBatchSize), false
		_ = changes.WalkAnnotated(annotations, func(change route.Change) {
			if isStopped || !matches(change) {
				return
			}
			if batch = append(batch, change); len(batch) == loadBatchSize {
				batch, isStopped = batch[:0], !yield(batch)
			}
		})
		if len(batch) > 0 {
			yield(batch)
		}
	}
}
