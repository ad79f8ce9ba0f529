package rib

import (
	"iter"
	"runtime"
	"slices"
	"sync"

	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/wire/route"
)

// installedBatchSize is the number of prefix IDs in one batch of CopyInstalled.
const installedBatchSize = 4096

// installedCopy is the state of one table at CopyInstalled.
type installedCopy struct {
	table  *table
	states []prefixState
	// fingerprints and prefixes have one element for each of states.
	fingerprints []uint64
	prefixes     []route.Prefix
	unpin        func()
	// unmaps free the memory of the three slices.
	unmaps [3]func()
}

// CopyInstalled returns the installed entries as of sequence, the last one that
// FIB.Program returned. It waits for FinishLoading and for the end of a promotion, but not for a running pass.
// Each of batches overwrites the previous one. They refer to no prefix ID, so a caller that stalls delays no import.
// The caller must iterate over batches exactly once, which frees their memory.
func (r *RIB) CopyInstalled() (sequence uint64, batches iter.Seq[[]route.Change]) {
	r.waitForInstalledState()
	var copies []installedCopy
	for _, t := range r.tables {
		copies = append(copies, newInstalledCopy(t))
	}
	isOpen := false
	r.runBetweenBatches(func() {
		sequence, isOpen = r.publisher.getLastSequence(), true
		for index := range copies {
			copies[index].copyStates()
		}
		r.recordLock.RLock() // It keeps the records until their fingerprints are read.
	})
	if isOpen {
		for index := range copies {
			copies[index].readFingerprints()
		}
		r.recordLock.RUnlock()
	}
	for index := range copies {
		copies[index].readPrefixes()
	}
	return sequence, func(yield func([]route.Change) bool) {
		isContinued := true
		for _, copied := range copies {
			isContinued = isContinued && copied.yieldBatches(yield)
			for _, unmap := range copied.unmaps {
				unmap()
			}
		}
		copies = nil
	}
}

// waitForInstalledState returns when the states hold every installed entry, and a copy would not delay a takeover.
// It adds no barrier otherwise, because repeated commits make a pass last for tens of seconds.
func (r *RIB) waitForInstalledState() {
	ended := make(chan struct{})
	r.runBetweenBatches(func() {
		switch s := &r.selector; {
		case s.isLoading.Load():
			s.addBarrier(func() { close(ended) })
		case r.tables[route.IPv4].isPromoting:
			ended = s.promotionEnded
		default:
			close(ended)
		}
	})
	select {
	case <-ended:
	case <-r.done:
	}
}

// newInstalledCopy touches the pages of the copy before selection is stalled.
func newInstalledCopy(t *table) installedCopy {
	c, capacity := installedCopy{table: t, unpin: func() {}}, int(t.index.GetIDLimit())+installedBatchSize
	var allocations sync.WaitGroup
	allocations.Go(func() { c.states, c.unmaps[0] = allocatePrefaulted[prefixState](capacity) })
	allocations.Go(func() { c.fingerprints, c.unmaps[1] = allocatePrefaulted[uint64](capacity) })
	c.prefixes, c.unmaps[2] = allocatePrefaulted[route.Prefix](capacity)
	allocations.Wait()
	return c
}

// allocatePrefaulted returns an empty result of paged.MapSlice whose pages are resident. One call of clear
// cannot be preempted, so a garbage collection would stop every goroutine until it returns.
func allocatePrefaulted[Element any](capacity int) (elements []Element, unmap func()) {
	elements, unmap = paged.MapSlice[Element](capacity)
	for part := range slices.Chunk(elements, installedBatchSize) {
		clear(part)
		runtime.Gosched()
	}
	return elements[:0], unmap
}

// copyStates needs the selection lock.
func (c *installedCopy) copyStates() {
	t := c.table
	c.unpin, c.states = t.index.Pin(), hotloop.Resize(c.states, int(t.index.GetIDLimit()))
	c.fingerprints = hotloop.Resize(c.fingerprints, len(c.states))
	t.rib.runInParallel((len(c.states)+flushSize-1)/flushSize, func(index int) {
		start, end := index*flushSize, min((index+1)*flushSize, len(c.states))
		t.states.CopyTo(c.states[start:end], uint32(start))
		for id := start; id < min(end, t.inheritedEntries.Len()); id++ {
			// A postponed prefix has no record, and a transfer waits for it. None waits for a frozen one, which must stay unknown.
			if c.states[id].flags.has(flagInherited) && t.export.IsEntryPostponed(uint32(id)) {
				c.fingerprints[id] = t.inheritedEntries.At(uint32(id)).Fingerprint
			}
		}
	})
}

func (c *installedCopy) readFingerprints() {
	records := c.table.GetRecords()
	id := 0
	for window := range slices.Chunk(c.states, 64) {
		prefetchRecords(&records, window)
		for index := range window {
			if attributeID := window[index].attributeID; attributeID != 0 {
				c.fingerprints[id] = bestpath.GetFingerprint(&records, attributeID)
			}
			id++
		}
	}
}

func prefetchRecords(records *intern.View, states []prefixState) {
	for index := range states {
		records.PrefetchDescriptor(states[index].attributeID)
	}
}

// readPrefixes also releases the prefix IDs. It reads none after the RIB has closed.
func (c *installedCopy) readPrefixes() {
	defer c.unpin()
	for window := range slices.Chunk(c.states, installedBatchSize) {
		c.table.rib.runShared(func() {
			for index := range window {
				var prefix route.Prefix
				if window[index].entry.Source != route.NoSource {
					prefix = c.table.index.GetPrefix(uint32(len(c.prefixes)))
				}
				c.prefixes = append(c.prefixes, prefix)
			}
		})
	}
}

func (c *installedCopy) yieldBatches(yield func([]route.Change) bool) bool {
	var batch []route.Change
	for start := 0; start < len(c.prefixes); start += installedBatchSize {
		batch = batch[:0]
		for id := start; id < min(start+installedBatchSize, len(c.prefixes)); id++ {
			if entry := c.states[id].entry; entry.Source != route.NoSource {
				batch = append(batch, route.Change{Prefix: c.prefixes[id], Entry: entry, Fingerprint: c.fingerprints[id]})
			}
		}
		c.table.rib.nextHops.TranslateToStream(batch, nil)
		if len(batch) > 0 && !yield(batch) {
			return false
		}
	}
	return true
}
