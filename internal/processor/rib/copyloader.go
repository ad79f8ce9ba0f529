package rib

import (
	"bufio"
	"errors"

	"nsfr/internal/platform/failpoint"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/processor/rib/tablecopy"
	"nsfr/internal/wire/route"
)

// CopyLoader loads one round of a Copier. It validates every attribute set and applies
// this RIB's own import policy, unless the sender has done so with the same code.
type CopyLoader struct {
	rib    *RIB
	unpin  func()
	reader *tablecopy.Reader
}

// NewCopyLoader starts a round. No prefix ID is freed until Close.
func (r *RIB) NewCopyLoader() *CopyLoader {
	runStep := func(step func()) error {
		step()
		return nil
	}
	return &CopyLoader{rib: r, unpin: r.pinPrefixes(), reader: tablecopy.NewReader(r.getCopiedTables(runStep))}
}

// Close ends the round and starts the selection of the loaded paths. Call it
// after every other method has returned, also if one has failed.
func (l *CopyLoader) Close() {
	l.rib.runShared(func() {
		for _, t := range l.rib.tables {
			if l.reader.NeedsFullSelection(t.family) {
				t.markAllIDsDirty()
			}
		}
	})
	l.reader.Release()
	l.unpin()
}

func (t *table) markAllIDsDirty() {
	for start, idLimit := uint32(0), t.index.GetIDLimit(); start < idLimit; start += 64 {
		t.setDirtyBits(start/64, 1<<min(idLimit-start, 64)-1)
	}
}

// ReadPrefixes reads the output of WritePrefixes. Call it once, before ReadPaths.
func (l *CopyLoader) ReadPrefixes(input *bufio.Reader) error { return l.reader.ReadPrefixes(input) }

// ReadPaths reads the output of WritePaths into the neighbor of s, whose paths it
// replaces. Calls for different neighbors may run concurrently.
//
// If s is closed meanwhile, it consumes the rest of the section and returns
// ErrClosed. After any other error, a neighbor that had no paths has none. Any other
// has the previous or the copied path of each prefix, and all of them are stale.
func (l *CopyLoader) ReadPaths(s *Stream, input *bufio.Reader) error {
	hadPaths := s.markPathsStale()
	for _, in := range s.neighbor.received {
		defer in.pinSets().release()
	}
	load := &copyLoad{stream: s}
	var destinations [route.FamilyCount]tablecopy.Destination
	for family, in := range s.neighbor.received {
		destinations[family] = &copyDestination{load, in}
	}
	marks, err := l.reader.ReadPaths(destinations, input)
	if err != nil {
		s.markPathsStale()
		if !hadPaths {
			s.deletePaths()
		}
		return err
	}
	for family, in := range s.neighbor.received {
		if !s.isClosed() {
			in.finishCopy(&marks[family])
		}
	}
	if failpoint.IsEnabled("lose-standby-path") && s.neighbor.source == route.FirstNeighborSource {
		s.deletePaths()
	}
	return load.closedError
}

// copyLoad is the state of one call of ReadPaths.
type copyLoad struct {
	stream      *Stream
	evaluator   pathEvaluator
	closedError error
}

// copyDestination implements tablecopy.Destination.
type copyDestination struct {
	*copyLoad
	in *adjRIBIn
}

func (d *copyDestination) Write(write func() error) error {
	err := d.stream.rib.tryShared(func() error { return d.stream.writeAdjRIBIn(d.in, write) })
	if errors.Is(err, ErrClosed) {
		d.closedError, err = err, nil
	}
	return err
}

func (d *copyDestination) IsNegotiated() bool        { return d.stream.parameters.Families[d.in.table.family] }
func (d *copyDestination) GetRules() tablecopy.Rules { return d.in.rules }
func (d *copyDestination) HasPath(id uint32) bool    { return d.in.paths.Get(id) != 0 }

// ReportUnused schedules a selection, because only that finds that an ID is unused.
func (d *copyDestination) ReportUnused(id uint32) { d.in.table.markDirty(id) }

func (d *copyDestination) SetBaselinePathCount(count uint32) {
	d.in.neighbor.baselinePathCounts[d.in.table.family].Store(int64(count))
}

func (d *copyDestination) ReservePaths(pathCount uint32) {
	in, idLimit := d.in, d.in.table.index.GetIDLimit()
	in.excludeReaders(func() { in.paths.Reserve(max(int(min(pathCount, idLimit)), in.paths.Len()), idLimit) })
}

func (d *copyDestination) StoreSets(sets [][]byte, setIDs []uint32) error {
	d.in.receivedSetCount += len(sets)
	return d.in.sets.AppendAll(sets, setIDs)
}

// AdoptClasses omits those with a third-party next hop or an ORIGINATOR_ID, because only an evaluation stores these.
func (d *copyDestination) AdoptClasses(classes []pathclass.Class, localIndexes *[pathclass.MaxCount]uint8) {
	in := d.in
	for index := pathclass.OverflowIndex + 1; index < len(classes); index++ {
		if class := classes[index]; class.Port == in.rules.port && !class.Flags.Has(pathclass.HasOriginator|pathclass.HasSetPort) {
			in.addUsedPort(class)
			localIndexes[index] = in.classes.Intern(class)
		}
	}
}

func (d *copyDestination) ClassifyPaths(setID uint32, ids []uint32, listMasks []uint64, cells []uint32) error {
	return d.in.classifyPaths(&d.evaluator, setID, nil, ids, listMasks, cells)
}

func (d *copyDestination) StorePaths(ids, cells, scratch []uint32, marksDirty bool) {
	in := d.in
	in.rejectMartians(ids, cells)
	in.excludeReaders(func() {
		if marksDirty || in.staleCount > 0 {
			in.storePaths(ids, cells, scratch)
		} else {
			in.swapCells(ids, cells, scratch[:len(ids)])
			in.countChanges(cells, scratch[:len(ids)])
		}
	})
}
