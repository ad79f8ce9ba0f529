package rib

import (
	"iter"
	"time"

	"nsfr/internal/wire/route"
)

// After an expiry is published, import stays paused for about the time that
// its export to 60 neighbors takes.
const (
	exportTimePerExpiredPrefix = 10 * time.Microsecond
	maxExpiryExportTime        = 400 * time.Millisecond
)

// ExpediteSweeps states that a sweep of family followed a missed deadline, so its
// withdrawals are due within 2 s. The swept unresolved entries are selected ahead
// of the running pass and of FinishLoading, and HoldWithdrawals no longer applies
// to family. It does not wait for the selection.
func (r *RIB) ExpediteSweeps(family route.Family) {
	r.tables[family].export.reportExpiry()
	r.selector.isInterrupted.Store(true)
	r.publisher.pacer.reset()
	r.publisher.expedite.Notify()
	r.selector.wake.Notify()
	r.selector.expedite.Notify()
}

// LoadExpiring is LoadInstalled for the entries whose deadline is near or past.
// It also withdraws expired, the prefixes that the cards have removed at a deadline.
// Call it before LoadInstalled, and set the ports, local routes and neighbors first.
func (r *RIB) LoadExpiring(installed, expired iter.Seq[[]route.Change]) error {
	resumeImport := r.importSlots.pause()
	defer resumeImport()
	expiredCount := 0
	for batch := range expired {
		expiredCount += len(batch)
		if err := r.loadTables(batch, (*table).withdrawExpired); err != nil {
			return err
		}
	}
	for batch := range installed {
		if err := r.LoadInstalled(batch); err != nil {
			return err
		}
	}
	r.runBetweenBatches(r.selectExpired)
	r.pauseImportForExport(expiredCount)
	return nil
}

func (t *table) withdrawExpired(expired []route.Change) error {
	var routes []publishedRoute
	err := visitPrefixes(t, expired, getChangePrefix, func(id uint32, _ *route.Change) {
		routes = append(routes, publishedRoute{id: id, isDisplaced: true, wasUnresolved: true})
		t.markDirty(id) // Only a selection finds that an ID is unused.
	})
	if len(routes) > 0 {
		t.rib.publisher.program(t, nil, routes)
		t.rib.ExpediteSweeps(t.family)
	}
	return err
}

// selectExpired selects the abandoned entries of the families with a missed
// deadline. Import and other selection wait until those are published, because
// sharing the cores and locks with them multiplies the time of each stage. The
// caller holds the selection lock.
func (r *RIB) selectExpired() {
	resumeImport := r.importSlots.pause()
	defer resumeImport()
	selectedCount := 0
	for _, table := range r.tables {
		if table.export.hasExpiredRoutes.Load() {
			ids := table.findAbandonedEntries()
			table.selectPrefixes(ids, true, func() bool { return false })
			selectedCount += len(ids)
		}
	}
	if selectedCount == 0 {
		return
	}
	published := make(chan struct{})
	r.publisher.addBarrier(func() { close(published) })
	select {
	case <-published:
		r.pauseImportForExport(selectedCount)
	case <-r.done:
	}
}

func (r *RIB) pauseImportForExport(prefixCount int) {
	time.AfterFunc(min(time.Duration(prefixCount)*exportTimePerExpiredPrefix, maxExpiryExportTime), r.importSlots.pause())
}

func (e *exportTable) reportExpiry() {
	if !e.hasExpiredRoutes.Swap(true) {
		e.wakeMembers()
	}
}
