package rib

import (
	"bufio"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"

	"nsfr/internal/platform/failpoint"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/processor/rib/prefixindex"
	"nsfr/internal/processor/rib/setcodec"
	"nsfr/internal/wire/route"
)

// CopyLoader loads one round of a Copier. It validates every attribute set and applies
// this RIB's own import policy, unless the sender has done so with the same code.
type CopyLoader struct {
	rib   *RIB
	unpin func()
	// prefixIDs holds the ID of each numbered prefix. In a family that has any, the
	// loaded paths mark no prefix dirty, and Close selects the whole table once.
	prefixIDs [route.FamilyCount][]uint32
	// filledCounts maps a *membershipCache to an *atomic.Int64: the number of
	// prefixIDs that a call of fillMemberships has taken.
	filledCounts sync.Map
}

// NewCopyLoader starts a round. No prefix ID is freed until Close.
func (r *RIB) NewCopyLoader() *CopyLoader {
	return &CopyLoader{rib: r, unpin: r.pinPrefixes()}
}

// Close ends the round and starts the selection of the loaded paths. Call it
// after every other method has returned, also if one has failed.
func (l *CopyLoader) Close() {
	l.rib.runShared(func() {
		for family, t := range l.rib.tables {
			if len(l.prefixIDs[family]) > 0 {
				t.markAllIDsDirty()
			}
		}
	})
	l.prefixIDs = [route.FamilyCount][]uint32{}
	l.unpin()
}

func (t *table) markAllIDsDirty() {
	for start, idLimit := uint32(0), t.index.GetIDLimit(); start < idLimit; start += 64 {
		t.setDirtyBits(start/64, 1<<min(idLimit-start, 64)-1)
	}
}

// ReadPrefixes reads the output of WritePrefixes. Call it once, before ReadPaths.
func (l *CopyLoader) ReadPrefixes(input *bufio.Reader) error {
	var reader recordReader
	var keys prefixindex.Keys
	var ids []uint32
	return reader.readSection(input, recordStartPrefixes, func(record copyRecord) error {
		t, prefixIDs := l.rib.tables[record.family], &l.prefixIDs[record.family]
		return l.rib.tryShared(func() (err error) {
			switch record.kind {
			case recordPrefixCount:
				count, err := record.cutNumber()
				t.index.Reserve(int(count))
				return err
			case recordPrefixes:
				if ids, err = t.resolveNLRI(record.payload, &keys, ids); err == nil {
					*prefixIDs = append(*prefixIDs, ids...)
				}
				return err
			default:
				return newCopyError("a section of prefixes has a record of kind %d", record.kind)
			}
		})
	})
}

// resolveNLRI returns the IDs of the prefixes of a record, in the storage of buffer.
func (t *table) resolveNLRI(nlri []byte, keys *prefixindex.Keys, buffer []uint32) ([]uint32, error) {
	if keys.Reset(); !keys.AddNLRI(t.family, nlri) || keys.Len() > maxRecordPathCount {
		return nil, newCopyError("a record has a malformed prefix, or more than %d", maxRecordPathCount)
	}
	ids := resize(buffer, keys.Len())
	return ids, t.index.Resolve(keys, ids)
}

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
	r := feedReaderPool.Get().(*feedReader)
	defer r.release()
	var closedError error
	err := r.readSection(input, recordStartPaths, func(record copyRecord) error {
		in := s.neighbor.received[record.family]
		err := l.rib.tryShared(func() error {
			return s.writeAdjRIBIn(in, func() error { return r.loadRecord(l, s, in, record) })
		})
		if errors.Is(err, ErrClosed) {
			closedError, err = err, nil
		}
		return err
	})
	if err != nil {
		if s.markPathsStale(); !hadPaths {
			s.deletePaths()
		}
		return err
	}
	for family, in := range s.neighbor.received {
		if !s.isClosed() {
			in.finishCopy(&r.marks[family])
		}
	}
	if failpoint.IsEnabled("lose-standby-path") && s.neighbor.source == route.FirstNeighborSource {
		s.deletePaths()
	}
	return closedError
}

// fillMemberships divides the searches of the prefix lists among its concurrent
// callers. They would otherwise repeat each search and contend for its result.
func (l *CopyLoader) fillMemberships(rules *importRules, masks []uint64) {
	prefixIDs := l.prefixIDs[rules.family]
	for _, cache := range rules.policy.caches {
		filledCount, _ := l.filledCounts.LoadOrStore(cache, new(atomic.Int64))
		for {
			end := int(filledCount.(*atomic.Int64).Add(int64(len(masks))))
			if end-len(masks) >= len(prefixIDs) {
				break
			}
			cache.addMatches(prefixIDs[end-len(masks):min(end, len(prefixIDs))], masks, 0)
		}
	}
}

// feedReader is the reusable working memory of ReadPaths.
type feedReader struct {
	recordReader
	// in is the Adj-RIB-In of the current feed, and codec that of its sets in the copy.
	in    *adjRIBIn
	codec setcodec.Codec
	// setIDs holds the ID of each set by its number.
	setIDs  []uint32
	copied  copiedClasses
	digests digestCache
	marks   [route.FamilyCount]copiedMarks

	evaluator     pathEvaluator
	keys          prefixindex.Keys
	sets          [][]byte
	plainSets     []byte
	convertedSets setList
	listedIDs     []uint32
	cells         [maxRecordPathCount + fillStep]uint32
	listMasks     [maxRecordPathCount]uint64
	scratch       [2 * maxRecordPathCount]uint32
}

var feedReaderPool = sync.Pool{New: func() any { return new(feedReader) }}

func (r *feedReader) release() {
	r.in, r.digests, r.copied.digest = nil, digestCache{}, rulesDigest{}
	clear(r.marks[:])
	feedReaderPool.Put(r)
}

func (r *feedReader) loadRecord(l *CopyLoader, s *Stream, in *adjRIBIn, record copyRecord) error {
	prefixIDs := l.prefixIDs[record.family]
	switch {
	case record.kind == recordBaselinePathCount:
		count, err := record.cutNumber()
		in.neighbor.baselinePathCounts[record.family].Store(int64(count))
		return err
	case !s.parameters.Families[record.family]:
		return newCopyError("family %s is not negotiated", record.family)
	case record.kind == recordFeed:
		l.fillMemberships(in.rules, r.listMasks[:])
		return r.startFeed(in, record)
	case record.kind == recordStaleMarks:
		return r.loadMarks(in, record)
	case in != r.in:
		return newCopyError("a record of kind %d precedes the start of its feed", record.kind)
	case record.kind == recordSets:
		return r.loadSets(record.payload)
	case record.kind == recordClasses:
		return r.copied.decode(record, r.digests.getDigest(in.rules, l.rib.buildID))
	}
	ids, err := r.cutPrefixes(&record, prefixIDs)
	if err != nil {
		return err
	}
	if err = r.loadRuns(ids, record.payload, len(prefixIDs) == 0); err != nil {
		for _, id := range ids {
			in.table.markDirty(id) // Only a selection finds that an ID is unused.
		}
	}
	return err
}

func (r *feedReader) startFeed(in *adjRIBIn, record copyRecord) error {
	const size = 8 + len(r.codec.NextHop) + 1
	if len(record.payload) != size {
		return newCopyError("the start of a feed has %d bytes, expected %d", len(record.payload), size)
	}
	r.in, r.setIDs = in, append(r.setIDs[:0], 0)
	r.codec = setcodec.Codec{
		FirstAS: binary.LittleEndian.Uint32(record.payload[4:]), NextHop: [16]byte(record.payload[8:]),
		Family: record.family, IsIdentity: record.payload[size-1] != 0,
	}
	pathCount, idLimit := binary.LittleEndian.Uint32(record.payload), in.table.index.GetIDLimit()
	in.excludeReaders(func() { in.paths.Reserve(max(int(min(pathCount, idLimit)), in.paths.Len()), idLimit) })
	return nil
}

// loadSets stores attribute sets. Each is validated when a path without a copied class first names it.
func (r *feedReader) loadSets(payload []byte) error {
	sets := r.sets[:0]
	for len(payload) > 0 {
		end := 2
		if len(payload) >= end {
			end += int(binary.LittleEndian.Uint16(payload))
		}
		if end == 2 || end > len(payload) {
			return newCopyError("attribute set %d is empty or truncated", len(r.setIDs)+len(sets))
		}
		sets, payload = append(sets, payload[2:end]), payload[end:]
	}
	r.sets = sets
	if codec := &r.in.rules.codec; *codec != r.codec {
		r.plainSets = r.plainSets[:0]
		for index, set := range sets {
			start := len(r.plainSets)
			r.plainSets = r.codec.AppendPlain(r.plainSets, set)
			sets[index] = r.plainSets[start:]
		}
		sets = r.convertedSets.encode(codec, sets)
	}
	start := len(r.setIDs)
	r.setIDs = append(r.setIDs, make([]uint32, len(sets))...)
	r.in.receivedSetCount += len(sets)
	return r.in.sets.AppendAll(sets, r.setIDs[start:])
}

// cutPrefixes returns the IDs of the prefixes of a record of paths, and leaves its runs.
func (r *feedReader) cutPrefixes(record *copyRecord, prefixIDs []uint32) (ids []uint32, err error) {
	number, err := record.cutNumber()
	switch {
	case err != nil:
		return nil, err
	case record.kind == recordNumberedPaths && int(number) < len(prefixIDs):
		return prefixIDs[number:min(int(number)+maxRecordPathCount, len(prefixIDs))], nil
	case record.kind == recordListedPaths && int(number) <= len(record.payload):
		r.listedIDs, err = r.in.table.resolveNLRI(record.payload[:number], &r.keys, r.listedIDs)
		record.payload = record.payload[number:]
		return r.listedIDs, err
	default:
		return nil, newCopyError("a section of paths has a record of kind %d that starts with %d", record.kind, number)
	}
}

// fillStep is the number of cells that fillRun writes at once. Most runs are shorter.
const fillStep = 8

// fillRun assigns cell to the first length of cells, and to up to fillStep-1 more.
func fillRun(cells []uint32, length int, cell uint32) {
	for start := 0; start < length; start += fillStep {
		step := (*[fillStep]uint32)(cells[start:])
		step[0], step[1], step[2], step[3], step[4], step[5], step[6], step[7] = cell, cell, cell, cell, cell, cell, cell, cell
	}
}

func (r *feedReader) prefetchSetIDs(runs []byte) {
	setNumbers := r.scratch[:min(len(runs)/4, len(r.scratch))]
	for index := range setNumbers {
		setNumbers[index] = binary.LittleEndian.Uint32(runs[4*index:]) >> runLengthBits
	}
	paged.PrefetchSlice(r.setIDs, setNumbers)
}

// expandRuns fills r.cells for the first count of ids.
func (r *feedReader) expandRuns(ids []uint32, runs []byte) (count int, err error) {
	if len(runs)%4 != 0 {
		return 0, newCopyError("a run is truncated")
	}
	in, runCount := r.in, len(runs)/4
	var localIndexes [maxClassCount]uint8
	// The rules may have changed since the record of classes.
	hasClasses := r.copied.digest == r.digests.getDigest(in.rules, in.table.rib.buildID) && len(r.copied.runClasses) == runCount
	if r.copied.digest = (rulesDigest{}); hasClasses {
		in.adoptClasses(r.copied.classes, &localIndexes)
	} else {
		r.copied.runClasses = resize(r.copied.runClasses, runCount)
	}
	r.prefetchSetIDs(runs)
	// maskEnd ends the positions that have a list mask.
	maskEnd := 0
	for index, copiedIndex := range r.copied.runClasses {
		run := binary.LittleEndian.Uint32(runs[4*index:])
		setNumber, end := int(run>>runLengthBits), count+int(run%maxRunLength)+1
		if setNumber >= len(r.setIDs) || end > len(ids) {
			return 0, newCopyError("a run names set %d of %d and path %d of %d", setNumber, len(r.setIDs)-1, end, len(ids))
		}
		if setID, classIndex := r.setIDs[setNumber], localIndexes[copiedIndex]; classIndex != rejectedClassIndex && setID != 0 {
			fillRun(r.cells[count:], end-count, makeCell(classIndex, setID))
		} else if setID == 0 {
			fillRun(r.cells[count:], end-count, 0)
		} else {
			if end > maskEnd {
				maskEnd = min(count+maxRunLength, len(ids))
				in.rules.policy.getListMasks(ids[count:maskEnd], r.listMasks[count:], r.scratch[:])
			}
			if err := in.classifyPaths(&r.evaluator, setID, nil, ids[count:end], r.listMasks[count:end], r.cells[count:end]); err != nil {
				return 0, newCopyError("attribute set %d: %v", setNumber, err)
			}
		}
		count = end
	}
	return count, nil
}

// loadRuns stores the paths of runs for the first of ids.
func (r *feedReader) loadRuns(ids []uint32, runs []byte, marksDirty bool) error {
	in := r.in
	count, err := r.expandRuns(ids, runs)
	if err != nil {
		return err
	}
	ids, cells := ids[:count], r.cells[:count]
	in.rejectMartians(ids, cells)
	in.excludeReaders(func() {
		if marksDirty || in.staleCount > 0 {
			in.storePaths(ids, cells, r.scratch[:])
		} else {
			in.swapCells(ids, cells, r.scratch[:count])
			in.countChanges(cells, r.scratch[:count])
		}
	})
	return nil
}
