package rib

import (
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/wire/route"
)

// Copier writes one round of copies of Adj-RIBs-In for a CopyLoader.
//
// A copy is fuzzy: import continues, and each prefix has a state from some
// instant of WritePaths. Replaying the input from before that call makes it exact.
type Copier struct {
	rib        *RIB
	prefixPin  *prefixPin
	numberings [route.FamilyCount]prefixNumbering
}

// prefixNumbering maps prefix IDs to the numbers of the section of prefixes.
type prefixNumbering struct {
	// The IDs below idLimit have consecutive numbers, except for skippedIDs, which ascend.
	idLimit    uint32
	skippedIDs []uint32
}

// NewCopier starts a round for neighbors. No prefix ID is freed until Close,
// unless import needs the unused ones. The round then fails.
func (r *RIB) NewCopier(neighbors []*Neighbor) *Copier {
	// With fewer paths, a full selection on the standby costs more than the numbers save.
	const minPathsPerPrefix = 2
	c := &Copier{rib: r, prefixPin: r.importer.limiter.copierPins.addPin(r)}
	for family, t := range r.tables {
		pathCount := 0
		for _, neighbor := range neighbors {
			pathCount += int(neighbor.received[family].publishedCounts.received.Load())
		}
		if pathCount >= minPathsPerPrefix*t.index.Len() {
			c.numberings[family].idLimit = t.index.GetIDLimit()
		}
	}
	return c
}

// pinPrefixes makes every prefix ID keep its prefix until unpin is called.
func (r *RIB) pinPrefixes() (unpin func()) {
	var unpins []func()
	r.runShared(func() {
		for _, t := range r.tables {
			unpins = append(unpins, t.index.Pin())
		}
	})
	return func() {
		for _, unpinTable := range unpins {
			unpinTable()
		}
		r.selector.wake.Notify()
	}
}

// tryShared is runShared for an action that can fail. It returns ErrClosed if the RIB is closed.
func (r *RIB) tryShared(action func() error) error {
	err := ErrClosed
	r.runShared(func() { err = action() })
	return err
}

// Close ends the round.
func (c *Copier) Close() {
	c.rib.importer.limiter.copierPins.releasePin(c.prefixPin)
}

// WritePrefixes writes the prefixes that the neighbors share. Call it once,
// before WritePaths. It writes almost nothing if the neighbors have few paths.
func (c *Copier) WritePrefixes(output io.Writer) error {
	w := recordWriter{prefixPin: c.prefixPin}
	w.startSection(output, recordStartPrefixes)
	for family, t := range c.rib.tables {
		numbering := &c.numberings[family]
		if numbering.idLimit > 0 {
			w.begin(recordPrefixCount, t.family)
			w.appendNumber(uint32(t.index.Len()))
			w.end()
		}
		for start := uint32(0); start < numbering.idLimit; start += maxRecordPathCount {
			if err := c.rib.writeStep(&w, func() { numbering.appendPrefixes(&w, t, start) }); err != nil {
				return err
			}
		}
	}
	return w.finishSection()
}

// writeStep calls appendRecords inside runShared, and writes a full buffer outside it.
func (r *RIB) writeStep(w *recordWriter, appendRecords func()) error {
	if err := r.tryShared(func() error { return w.prefixPin.runIfHeld(appendRecords) }); err != nil {
		return err
	}
	return w.flush(copyWriteSize)
}

func (n *prefixNumbering) appendPrefixes(w *recordWriter, t *table, start uint32) {
	w.begin(recordPrefixes, t.family)
	for id := start; id < min(start+maxRecordPathCount, n.idLimit); id++ {
		if t.index.IsAssigned(id) {
			w.data = t.index.AppendNLRI(w.data, id)
		} else {
			n.skippedIDs = append(n.skippedIDs, id)
		}
	}
	w.end()
}

// WritePaths writes the paths of a neighbor, with their stale marks. The copy
// reflects every Import that returned before the call. Calls for different
// neighbors may run concurrently, and hold no lock during a Write.
func (c *Copier) WritePaths(n *Neighbor, output io.Writer) error {
	w := feedWriterPool.Get().(*feedWriter)
	defer w.release()
	w.prefixPin = c.prefixPin
	w.startSection(output, recordStartPaths)
	for family, in := range n.received {
		marks := in.readMarks()
		if err := w.writeFeed(in, &c.numberings[family]); err != nil {
			return err
		}
		if err := w.writeMarks(in.table, marks); err != nil {
			return err
		}
		w.begin(recordBaselinePathCount, in.table.family)
		w.appendNumber(uint32(n.baselinePathCounts[family].Load()))
		w.end()
	}
	return w.finishSection()
}

// feedWriter is the reusable working memory of WritePaths. A feed is the content
// of one Adj-RIB-In.
type feedWriter struct {
	recordWriter
	in  *adjRIBIn
	pin setPin
	// sets has the attribute set of every cell that was read.
	sets intern.View
	// rules and classes belong to the cells that were read last, and to listedCells.
	rules   *importRules
	classes []pathClass
	digests digestCache
	// setNumbers holds, by set ID, the number of each set that was written.
	setNumbers []uint32
	setCount   uint32

	// listedIDs and listedCells hold the paths that await a recordListedPaths.
	listedIDs, listedCells []uint32
	cells, runs, newSetIDs [maxRecordPathCount + 1]uint32
	runClasses             [maxRecordPathCount]uint8
}

var feedWriterPool = sync.Pool{New: func() any { return new(feedWriter) }}

func (w *feedWriter) release() {
	w.in, w.output, w.sets, w.rules, w.digests = nil, nil, intern.View{}, nil, digestCache{}
	w.pin, w.prefixPin = setPin{}, nil
	feedWriterPool.Put(w)
}

func (w *feedWriter) writeFeed(in *adjRIBIn, numbering *prefixNumbering) error {
	if in.publishedCounts.received.Load() == 0 {
		return nil
	}
	w.pin = in.pinSets()
	defer w.pin.release()
	w.in, w.setNumbers, w.setCount, w.listedIDs, w.listedCells = in, w.setNumbers[:0], 0, w.listedIDs[:0], w.listedCells[:0]
	var idLimit uint32
	err := w.readColumn(func() {
		w.begin(recordFeed, in.table.family)
		w.appendNumber(uint32(in.paths.Len()))
		w.appendNumber(in.rules.codec.FirstAS)
		w.data = append(append(w.data, in.rules.codec.NextHop[:]...), byte(countTrue(in.rules.codec.IsIdentity)))
		w.end()
		if in.paths.IsDense() {
			idLimit = in.table.index.GetIDLimit()
		} else {
			w.listedIDs, w.listedCells = in.paths.ListSparse(w.listedIDs, w.listedCells)
		}
	})
	for start := uint32(0); start < idLimit && err == nil; start += maxRecordPathCount {
		err = w.writeRange(numbering, start)
	}
	if err != nil {
		return err
	}
	return w.writeListedPaths()
}

// runPinned calls action inside runShared, unless w.sets has become invalid.
func (w *feedWriter) runPinned(action func()) error {
	return w.in.table.rib.tryShared(func() error {
		if w.pin.isRevoked() {
			return errPinRevoked
		}
		return w.prefixPin.runIfHeld(action)
	})
}

// readColumn calls read with in.mutex held, and refreshes w.sets.
func (w *feedWriter) readColumn(read func()) error {
	return w.runPinned(func() {
		w.in.mutex.RLock()
		defer w.in.mutex.RUnlock()
		w.updateClasses(&w.in.view)
		read()
		w.sets = w.in.view.sets
	})
}

// writeRange writes the paths of maxRecordPathCount IDs from start on.
func (w *feedWriter) writeRange(numbering *prefixNumbering, start uint32) error {
	cells := w.cells[:maxRecordPathCount]
	if err := w.readColumn(func() { w.in.paths.ReadRange(cells, start) }); err != nil {
		return err
	}
	skippedCount, _ := slices.BinarySearch(numbering.skippedIDs, start)
	if cells = w.listUnnumberedPaths(cells, start, numbering.idLimit, numbering.skippedIDs[skippedCount:]); len(cells) > 0 {
		err := w.writeRuns(recordNumberedPaths, cells, func() { w.appendNumber(start - uint32(skippedCount)) })
		if err != nil {
			return err
		}
	}
	if len(w.listedIDs) < maxRecordPathCount {
		return nil
	}
	return w.writeListedPaths()
}

// listUnnumberedPaths moves the paths of prefixes without a number from cells,
// which begin at the ID start, to the list, and returns the other cells.
func (w *feedWriter) listUnnumberedPaths(cells []uint32, start, idLimit uint32, skippedIDs []uint32) []uint32 {
	end := start + uint32(len(cells))
	if end <= idLimit && (len(skippedIDs) == 0 || skippedIDs[0] >= end) {
		return cells
	}
	numbered := cells[:0]
	for position, cell := range cells {
		id := start + uint32(position)
		if len(skippedIDs) > 0 && skippedIDs[0] == id {
			skippedIDs = skippedIDs[1:]
		} else if id < idLimit {
			numbered = append(numbered, cell)
			continue
		}
		if cell != 0 {
			w.listedIDs, w.listedCells = append(w.listedIDs, id), append(w.listedCells, cell)
		}
	}
	return numbered
}

func (w *feedWriter) writeListedPaths() error {
	index := w.in.table.index
	for start := 0; start < len(w.listedIDs); start += maxRecordPathCount {
		end := min(start+maxRecordPathCount, len(w.listedIDs))
		err := w.writeRuns(recordListedPaths, w.listedCells[start:end], func() {
			index.PrefetchPrefixes(w.listedIDs[start:end])
			w.appendNumber(0)
			nlriStart := len(w.data)
			for _, id := range w.listedIDs[start:end] {
				w.data = index.AppendNLRI(w.data, id)
			}
			binary.LittleEndian.PutUint32(w.data[nlriStart-4:], uint32(len(w.data)-nlriStart))
		})
		if err != nil {
			return err
		}
	}
	w.listedIDs, w.listedCells = w.listedIDs[:0], w.listedCells[:0]
	return nil
}

// writeRuns writes the sets of cells that are new, and then a record of kind
// whose payload is that of appendPrefixes and the runs of cells.
func (w *feedWriter) writeRuns(kind recordKind, cells []uint32, appendPrefixes func()) error {
	r := w.in.table.rib
	runs, newSetIDs := w.findRuns(cells)
	for len(newSetIDs) > 0 {
		if err := w.runPinned(func() { newSetIDs = w.appendSets(newSetIDs) }); err != nil {
			return err
		}
		if err := w.flush(copyWriteSize); err != nil {
			return err
		}
	}
	return r.writeStep(&w.recordWriter, func() {
		w.appendClasses(len(runs))
		w.begin(kind, w.in.table.family)
		appendPrefixes()
		for _, run := range runs {
			w.appendNumber(run)
		}
		w.end()
	})
}

// findRuns encodes cells, and numbers the sets that occur for the first time.
// Its loops have no branch that depends on a cell.
func (w *feedWriter) findRuns(cells []uint32) (runs, newSetIDs []uint32) {
	starts, runCount := w.runs[:], 0
	for first := 0; first < len(cells); first += maxRunLength {
		previous := ^cells[first]
		for offset, cell := range cells[first:min(first+maxRunLength, len(cells))] {
			starts[runCount] = uint32(first + offset)
			runCount += countTrue(cell != previous)
			previous = cell
		}
	}
	starts[runCount] = uint32(len(cells))
	w.setNumbers = append(w.setNumbers, make([]uint32, w.sets.GetIDCapacity()-len(w.setNumbers))...)
	setIDs, setNumbers, newCount := w.newSetIDs[:runCount], w.setNumbers, uint32(0)
	for index, start := range starts[:runCount] {
		setIDs[index], w.runClasses[index] = getSetID(cells[start]), getClassIndex(cells[start])
	}
	paged.PrefetchSlice(setNumbers, setIDs)
	for index, setID := range setIDs {
		number := setNumbers[setID]
		isNew := uint32(countTrue(number == 0) & countTrue(setID != 0))
		setIDs[newCount] = setID
		newCount += isNew
		number |= (w.setCount + newCount) & -isNew
		setNumbers[setID] = number
		w.runs[index] = number<<runLengthBits | (starts[index+1] - starts[index] - 1)
	}
	w.setCount += newCount
	return w.runs[:runCount], w.newSetIDs[:newCount]
}

// appendSets appends a record with the first of setIDs, and returns the others.
func (w *feedWriter) appendSets(setIDs []uint32) (remaining []uint32) {
	// The lines of a larger window would leave the cache before their use.
	const windowSize = 128
	w.begin(recordSets, w.in.table.family)
	w.sets.PrefetchDescriptors(setIDs)
	count := 0
	for ; count < len(setIDs) && len(w.data)-w.recordStart < copyWriteSize; count++ {
		if count%windowSize == 0 {
			w.sets.PrefetchStrings(setIDs[count:min(count+windowSize, len(setIDs))])
		}
		set := w.sets.Get(setIDs[count])
		w.data = append(binary.LittleEndian.AppendUint16(w.data, uint16(len(set))), set...)
	}
	w.end()
	return setIDs[count:]
}
