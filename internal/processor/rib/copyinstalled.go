package rib

import (
	"iter"
	"runtime"
	"slices"

	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/wire/route"
)

// installedBatchSize is the number of prefix IDs in one batch of CopyInstalled.
const installedBatchSize = 4096

// installedCopy is the state of one table at CopyInstalled.
type installedCopy struct {
	table  *table
	states []prefixState
	// fingerprints has one element for each of states.
	fingerprints []uint64
	unpin        func()
}

// CopyInstalled returns the installed entries as of sequence, the last one that
// FIB.Program returned. It waits for FinishLoading and for one selection pass. The caller must consume or stop batches once, and no prefix
// ID is freed until then. Each batch overwrites the previous one.
func (r *RIB) CopyInstalled() (sequence uint64, batches iter.Seq[[]route.Change]) {
	// The state is incomplete while entries load, and until a promotion's first pass.
	selected := make(chan struct{})
	r.selector.addBarrier(func() { close(selected) })
	select {
	case <-selected:
	case <-r.done:
	}
	var copies []installedCopy
	for _, t := range r.tables {
		// The pages are touched before selection is stalled.
		capacity := int(t.index.GetIDLimit()) + installedBatchSize
		copies = append(copies, installedCopy{
			table: t, states: allocatePrefaulted[prefixState](capacity), fingerprints: allocatePrefaulted[uint64](capacity), unpin: func() {},
		})
	}
	isOpen := false
	r.runBetweenBatches(func() {
		sequence, isOpen = r.publisher.getLastSequence(), true
		for index := range copies {
			copies[index].copyStates()
		}
		r.exporter.encoding.RLock() // It keeps the records until their fingerprints are read.
	})
	if isOpen {
		for index := range copies {
			copies[index].readFingerprints()
		}
		r.exporter.encoding.RUnlock()
	}
	return sequence, func(yield func([]route.Change) bool) {
		isStopped := false
		for _, copied := range copies {
			isStopped = isStopped || !copied.yieldBatches(yield)
			copied.unpin()
		}
	}
}

// allocatePrefaulted returns an empty slice whose pages are resident. One call of clear
// cannot be preempted, so a garbage collection would stop every goroutine until it returns.
func allocatePrefaulted[Element any](capacity int) []Element {
	elements := make([]Element, capacity)
	for part := range slices.Chunk(elements, installedBatchSize) {
		clear(part)
		runtime.Gosched()
	}
	return elements[:0]
}

// copyStates needs the selection lock.
func (c *installedCopy) copyStates() {
	t := c.table
	c.unpin, c.states = t.index.Pin(), resize(c.states, int(t.index.GetIDLimit()))
	t.rib.runInParallel((len(c.states)+flushSize-1)/flushSize, func(index int) {
		start := index * flushSize
		t.states.CopyTo(c.states[start:min(start+flushSize, len(c.states))], uint32(start))
	})
}

func (c *installedCopy) readFingerprints() {
	records := c.table.getRecords()
	for window := range slices.Chunk(c.states, 64) {
		prefetchRecords(&records, window)
		for index := range window {
			c.fingerprints = append(c.fingerprints, getFingerprint(&records, window[index].attributeID))
		}
	}
}

func prefetchRecords(records *intern.View, states []prefixState) {
	for index := range states {
		records.PrefetchDescriptor(states[index].attributeID)
	}
}

func (c *installedCopy) yieldBatches(yield func([]route.Change) bool) bool {
	var batch []route.Change
	for start := 0; start < len(c.states); start += installedBatchSize {
		batch = batch[:0]
		c.table.rib.runShared(func() {
			for offset, state := range c.states[start:min(start+installedBatchSize, len(c.states))] {
				if state.entry.Source != route.NoSource {
					batch = append(batch, route.Change{Prefix: c.table.index.GetPrefix(uint32(start + offset)), Entry: state.entry, Fingerprint: c.fingerprints[start+offset]})
				}
			}
		})
		if len(batch) > 0 && !yield(batch) {
			return false
		}
	}
	return true
}
