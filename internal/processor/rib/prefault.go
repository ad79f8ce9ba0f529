package rib

import (
	"slices"
	"sync"
	"time"

	"nsfr/internal/wire/route"
)

const (
	// maxPrefaultThreadCount leaves cores for the read-back of the FIB.
	maxPrefaultThreadCount = 4
	// spareReleaseInterval returns 20 MiB a second.
	spareReleaseInterval = 100 * time.Millisecond
)

// Prefault makes byteCount bytes resident for the tables in the background, and
// after the recovery or the loading of a copy gradually releases what they have
// not used. It must not be called during or after Close.
//
// It claims the memory that the previous active processor has just freed. A
// virtual machine may return free pages to its host within seconds, and they
// then take 25 times longer to fault in (journal/takeover-prefault.md).
func (r *RIB) Prefault(byteCount int) {
	r.goroutines.Go(func() {
		var threads sync.WaitGroup
		for range min(r.coreCount, maxPrefaultThreadCount) {
			threads.Go(func() { r.prefaultPages(byteCount) })
		}
		threads.Wait()
		r.releaseSparePages()
	})
}

// ReservePrefixes sizes the index of family for prefixCount prefixes, which spares a copy the rehashing.
func (r *RIB) ReservePrefixes(family route.Family, prefixCount int) {
	r.runShared(func() { r.tables[family].index.Reserve(prefixCount) })
}

func (r *RIB) prefaultPages(byteCount int) {
	for r.pool.PrefaultPage(byteCount) {
		select {
		case <-r.done:
			return
		default:
		}
	}
}

// isFilling reports whether a recovery or a copy is in progress.
func (t *table) isFilling() bool {
	return t.isRestarting.Load() || t.index.IsPinned()
}

func (r *RIB) releaseSparePages() {
	for slices.ContainsFunc(r.tables[:], (*table).isFilling) || r.pool.ReleaseSparePage() {
		select {
		case <-r.done:
			return
		case <-time.After(spareReleaseInterval):
		}
	}
}
