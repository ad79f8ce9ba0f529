package tablecopy

import (
	"cmp"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"nsfr/internal/processor/rib/column"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/processor/rib/prefixindex"
	"nsfr/internal/wire/route"
)

// Writer writes one round.
type Writer struct {
	tables     Tables
	numberings [route.FamilyCount]prefixNumbering
}

// NewWriter takes the number of paths that the round will have in each family.
func NewWriter(tables Tables, pathCounts [route.FamilyCount]int) *Writer {
	// With fewer paths, a full selection on the standby costs more than the numbers save.
	const minPathsPerPrefix = 2
	c := &Writer{tables: tables}
	for family, index := range tables.Indexes {
		if pathCounts[family] >= minPathsPerPrefix*index.Len() {
			c.numberings[family].idLimit = index.GetIDLimit()
		}
	}
	return c
}

// prefixNumbering maps prefix IDs to the numbers of the section of prefixes.
type prefixNumbering struct {
	// The IDs below idLimit have consecutive numbers, except for skippedIDs, which ascend.
	idLimit    uint32
	skippedIDs []uint32
}

// WritePrefixes writes the prefixes that the neighbors share. Call it once,
// before WritePaths. It writes almost nothing if the neighbors have few paths.
func (c *Writer) WritePrefixes(output io.Writer) error {
	var w recordWriter
	w.startSection(output, recordStartPrefixes)
	for _, family := range route.Families {
		numbering, index := &c.numberings[family], c.tables.Indexes[family]
		if numbering.idLimit > 0 {
			w.begin(recordPrefixCount, family)
			w.appendNumber(uint32(index.Len()))
			w.end()
		}
		for start := uint32(0); start < numbering.idLimit; start += maxRecordPathCount {
			if err := w.writeStep(&c.tables, func() { numbering.appendPrefixes(&w, family, index, start) }); err != nil {
				return err
			}
		}
	}
	return w.finishSection()
}

// writeStep calls appendRecords inside RunStep, and writes a full buffer outside it.
func (w *recordWriter) writeStep(tables *Tables, appendRecords func()) error {
	if err := tables.RunStep(appendRecords); err != nil {
		return err
	}
	return w.flush(writeSize)
}

func (n *prefixNumbering) appendPrefixes(w *recordWriter, family route.Family, index *prefixindex.Index, start uint32) {
	w.begin(recordPrefixes, family)
	for id := start; id < min(start+maxRecordPathCount, n.idLimit); id++ {
		if index.IsAssigned(id) {
			w.data = index.AppendNLRI(w.data, id)
		} else {
			n.skippedIDs = append(n.skippedIDs, id)
		}
	}
	w.end()
}

// WritePaths writes the paths of one neighbor, with their stale marks. Calls may run concurrently.
func (c *Writer) WritePaths(sources [route.FamilyCount]Source, output io.Writer) error {
	w := feedWriterPool.Get().(*feedWriter)
	defer w.release()
	w.tables = &c.tables
	w.startSection(output, recordStartPaths)
	for _, family := range route.Families {
		w.source, w.family, w.index = sources[family], family, c.tables.Indexes[family]
		marks := w.source.ReadMarks()
		if err := w.writeFeed(&c.numberings[family]); err != nil {
			return err
		}
		if err := w.writeMarks(&marks); err != nil {
			return err
		}
		w.begin(recordBaselinePathCount, family)
		w.appendNumber(w.source.GetBaselinePathCount())
		w.end()
	}
	return w.finishSection()
}

// feedWriter is the reusable working memory of WritePaths. A feed is the content
// of one Adj-RIB-In.
type feedWriter struct {
	recordWriter
	tables *Tables
	// source, family and index belong to the current feed.
	source Source
	family route.Family
	index  *prefixindex.Index
	// sets has the attribute set of every cell that was read.
	sets intern.View
	// rules and classes belong to the cells that were read last, and to listedCells.
	rules   Rules
	classes []pathclass.Class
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
	w.source, w.output, w.sets, w.rules, w.digests = nil, nil, intern.View{}, nil, digestCache{}
	w.tables, w.index = nil, nil
	feedWriterPool.Put(w)
}

func (w *feedWriter) writeFeed(numbering *prefixNumbering) error {
	if w.source.IsEmpty() {
		return nil
	}
	w.source.Pin()
	defer w.source.Unpin()
	w.setNumbers, w.setCount, w.listedIDs, w.listedCells = w.setNumbers[:0], 0, w.listedIDs[:0], w.listedCells[:0]
	var idLimit uint32
	err := w.readColumn(func(paths *column.Column) {
		codec := w.rules.GetCodec()
		w.begin(recordFeed, w.family)
		w.appendNumber(uint32(paths.Len()))
		w.appendNumber(codec.FirstAS)
		w.data = append(append(w.data, codec.NextHop[:]...), byte(hotloop.CountTrue(codec.IsIdentity)))
		w.end()
		if paths.IsDense() {
			idLimit = w.index.GetIDLimit()
		} else {
			w.listedIDs, w.listedCells = paths.ListSparse(w.listedIDs, w.listedCells)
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

// runPinned calls action inside RunStep, unless w.sets has become invalid.
func (w *feedWriter) runPinned(action func()) error {
	var pinError error
	err := w.tables.RunStep(func() {
		pinError = w.source.CheckPin()
		if pinError == nil {
			action()
		}
	})
	return cmp.Or(err, pinError)
}

// readColumn refreshes w.sets and the classes, and calls read while no path changes.
func (w *feedWriter) readColumn(read func(paths *column.Column)) error {
	return w.runPinned(func() {
		w.source.Read(func(view View) {
			w.updateClasses(&view)
			w.sets = view.Sets
			read(view.Paths)
		})
	})
}

// writeRange writes the paths of maxRecordPathCount IDs from start on.
func (w *feedWriter) writeRange(numbering *prefixNumbering, start uint32) error {
	cells := w.cells[:maxRecordPathCount]
	if err := w.readColumn(func(paths *column.Column) { paths.ReadRange(cells, start) }); err != nil {
		return err
	}
	skippedCount, _ := slices.BinarySearch(numbering.skippedIDs, start)
	cells = w.listUnnumberedPaths(cells, start, numbering.idLimit, numbering.skippedIDs[skippedCount:])
	if len(cells) > 0 {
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
	index := w.index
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
	runs, newSetIDs := w.findRuns(cells)
	for len(newSetIDs) > 0 {
		if err := w.runPinned(func() { newSetIDs = w.appendSets(newSetIDs) }); err != nil {
			return err
		}
		if err := w.flush(writeSize); err != nil {
			return err
		}
	}
	return w.writeStep(w.tables, func() {
		w.appendClasses(len(runs))
		w.begin(kind, w.family)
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
			runCount += hotloop.CountTrue(cell != previous)
			previous = cell
		}
	}
	starts[runCount] = uint32(len(cells))
	w.setNumbers = append(w.setNumbers, make([]uint32, w.sets.GetIDCapacity()-len(w.setNumbers))...)
	setIDs, setNumbers, newCount := w.newSetIDs[:runCount], w.setNumbers, uint32(0)
	for index, start := range starts[:runCount] {
		setIDs[index], w.runClasses[index] = pathclass.GetSetID(cells[start]), pathclass.GetIndex(cells[start])
	}
	paged.PrefetchSlice(setNumbers, setIDs)
	for index, setID := range setIDs {
		number := setNumbers[setID]
		isNew := uint32(hotloop.CountTrue(number == 0) & hotloop.CountTrue(setID != 0))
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
	w.begin(recordSets, w.family)
	w.sets.PrefetchDescriptors(setIDs)
	count := 0
	for ; count < len(setIDs) && len(w.data)-w.recordStart < writeSize; count++ {
		if count%windowSize == 0 {
			w.sets.PrefetchStrings(setIDs[count:min(count+windowSize, len(setIDs))])
		}
		set := w.sets.Get(setIDs[count])
		w.data = append(binary.LittleEndian.AppendUint16(w.data, uint16(len(set))), set...)
	}
	w.end()
	return setIDs[count:]
}
