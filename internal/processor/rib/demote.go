package rib

import (
	"context"

	"nsfr/internal/wire/route"
)

// Demote makes an active RIB a standby with an empty mirror, and closes its streams.
// It keeps the neighbors, settings, ports and paths, ends recovery mode and drops the
// unresolved entries. It returns once that is selected. The FIB may have failed, but
// its Program must not block.
func (r *RIB) Demote() {
	r.configuration.Lock()
	defer r.configuration.Unlock()
	for neighbor := range r.topology.Load().iterateNeighbors {
		neighbor.mutex.Lock()
		neighbor.closeStream()
		neighbor.mutex.Unlock()
		for _, family := range route.Families {
			neighbor.ClearAdvertisedStale(family)
		}
	}
	r.runBetweenBatches(func() {
		if r.isStandby.Swap(true) {
			return
		}
		r.selector.setInputDelay = nil
		r.selector.isLoading.Store(false)
		r.selector.trimmedSequence.Store(0)
		r.publisher.setFIB(standbyFIB{}, 0)
		for _, table := range r.tables {
			table.demote()
		}
	})
	_ = r.WaitSelected(context.Background()) // It fails only if the RIB has closed.
	for _, table := range r.tables {
		table.export.ForgetTakeover()
	}
}

// demote needs the selection lock.
func (t *table) demote() {
	t.export.SetEarlierPolicies(nil)
	t.hasChangedImport.Store(nil)
	t.mirror = newMirror(t)
	t.mirror.uncompared.AddAllBelow(t.index.GetIDLimit())
	t.needsSelectAll = t.needsSelectAll || t.isRecovering || len(t.lateInputs) > 0
	t.isRecovering, t.lateInputs = false, nil
	for neighbor := range t.rib.topology.Load().iterateNeighbors {
		in := neighbor.received[t.family]
		in.stopAwaiting()
		in.modify(func() { in.hasExpiredMarks = false })
	}
}
