package tablecopy

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"sync"

	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/processor/rib/policycache"
	"nsfr/internal/processor/rib/prefixindex"
	"nsfr/internal/processor/rib/setcodec"
	"nsfr/internal/wire/route"
)

// Reader reads one round. It has every attribute set validated and the Destination's own import
// policy applied, unless the sender has done so with the same code.
type Reader struct {
	tables Tables
	// prefixIDs holds the ID of each numbered prefix.
	prefixIDs [route.FamilyCount][]uint32
	filler    policycache.Filler
}

// NewReader starts a round.
func NewReader(tables Tables) *Reader { return &Reader{tables: tables} }

// NeedsFullSelection reports whether the paths of family have been stored without marking their prefixes dirty.
func (l *Reader) NeedsFullSelection(family route.Family) bool { return len(l.prefixIDs[family]) > 0 }

// Release ends the round.
func (l *Reader) Release() { l.prefixIDs = [route.FamilyCount][]uint32{} }

// ReadPrefixes reads the output of WritePrefixes. Call it once, before ReadPaths.
func (l *Reader) ReadPrefixes(input *bufio.Reader) error {
	var reader recordReader
	var keys prefixindex.Keys
	var ids []uint32
	loadRecord := func(record sectionRecord) (err error) {
		switch record.kind {
		case recordPrefixCount:
			count, err := record.cutNumber()
			l.tables.Indexes[record.family].Reserve(int(count))
			return err
		case recordPrefixes:
			if ids, err = l.tables.resolveNLRI(record.family, record.payload, &keys, ids); err == nil {
				l.prefixIDs[record.family] = append(l.prefixIDs[record.family], ids...)
			}
			return err
		default:
			return newError("a section of prefixes has a record of kind %d", record.kind)
		}
	}
	return reader.readSection(input, recordStartPrefixes, func(record sectionRecord) error {
		var loadError error
		err := l.tables.RunStep(func() { loadError = loadRecord(record) })
		return cmp.Or(err, loadError)
	})
}

// ReadPaths reads the output of WritePaths, and returns the stale marks for the caller to apply. Calls may run concurrently.
func (l *Reader) ReadPaths(destinations [route.FamilyCount]Destination, input *bufio.Reader) ([route.FamilyCount]Marks, error) {
	r := feedReaderPool.Get().(*feedReader)
	defer r.release()
	r.tables = &l.tables
	err := r.readSection(input, recordStartPaths, func(record sectionRecord) error {
		destination := destinations[record.family]
		return destination.Write(func() error { return r.loadRecord(l, destination, record) })
	})
	return r.marks, err
}

// resolveNLRI returns the IDs of the prefixes of a record, in the storage of buffer.
func (t *Tables) resolveNLRI(family route.Family, nlri []byte, keys *prefixindex.Keys, buffer []uint32) ([]uint32, error) {
	keys.Reset()
	if !keys.AddNLRI(family, nlri) || keys.Len() > maxRecordPathCount {
		return nil, newError("a record has a malformed prefix, or more than %d", maxRecordPathCount)
	}
	ids := hotloop.Resize(buffer, keys.Len())
	return ids, t.Indexes[family].Resolve(keys, ids)
}

// feedReader is the reusable working memory of ReadPaths.
type feedReader struct {
	recordReader
	tables *Tables
	// destination is that of the current feed, and codec that of its sets in the copy.
	destination Destination
	codec       setcodec.Codec
	// setIDs holds the ID of each set by its number.
	setIDs  []uint32
	copied  copiedClasses
	digests digestCache
	marks   [route.FamilyCount]Marks

	localIndexes  [pathclass.MaxCount]uint8
	keys          prefixindex.Keys
	sets          [][]byte
	plainSets     []byte
	convertedSets setcodec.List
	listedIDs     []uint32
	cells         [maxRecordPathCount + fillStep]uint32
	listMasks     [maxRecordPathCount]uint64
	scratch       [2 * maxRecordPathCount]uint32
}

var feedReaderPool = sync.Pool{New: func() any { return new(feedReader) }}

func (r *feedReader) release() {
	r.tables, r.destination, r.digests, r.copied.digest = nil, nil, digestCache{}, Digest{}
	clear(r.marks[:])
	feedReaderPool.Put(r)
}

func (r *feedReader) loadRecord(l *Reader, destination Destination, record sectionRecord) error {
	prefixIDs := l.prefixIDs[record.family]
	switch {
	case record.kind == recordBaselinePathCount:
		count, err := record.cutNumber()
		destination.SetBaselinePathCount(count)
		return err
	case !destination.IsNegotiated():
		return newError("family %s is not negotiated", record.family)
	case record.kind == recordFeed:
		l.filler.Fill(destination.GetRules().GetPolicy(), prefixIDs, r.listMasks[:])
		return r.startFeed(destination, record)
	case record.kind == recordStaleMarks:
		return r.loadMarks(destination, record)
	case destination != r.destination:
		return newError("a record of kind %d precedes the start of its feed", record.kind)
	case record.kind == recordSets:
		return r.loadSets(record.payload)
	case record.kind == recordClasses:
		return r.copied.decode(record, r.digests.getDigest(destination.GetRules(), r.tables.BuildID))
	}
	ids, err := r.cutPrefixes(&record, prefixIDs)
	if err != nil {
		return err
	}
	if err = r.loadRuns(ids, record.payload, len(prefixIDs) == 0); err != nil {
		for _, id := range ids {
			destination.ReportUnused(id)
		}
	}
	return err
}

func (r *feedReader) startFeed(destination Destination, record sectionRecord) error {
	const size = 8 + len(r.codec.NextHop) + 1
	if len(record.payload) != size {
		return newError("the start of a feed has %d bytes, expected %d", len(record.payload), size)
	}
	r.destination, r.setIDs = destination, append(r.setIDs[:0], 0)
	r.codec = setcodec.Codec{
		FirstAS: binary.LittleEndian.Uint32(record.payload[4:]), NextHop: [16]byte(record.payload[8:]),
		Family: record.family, IsIdentity: record.payload[size-1] != 0,
	}
	destination.ReservePaths(binary.LittleEndian.Uint32(record.payload))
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
			return newError("attribute set %d is empty or truncated", len(r.setIDs)+len(sets))
		}
		sets, payload = append(sets, payload[2:end]), payload[end:]
	}
	r.sets = sets
	if codec := r.destination.GetRules().GetCodec(); *codec != r.codec {
		r.plainSets = r.plainSets[:0]
		for index, set := range sets {
			start := len(r.plainSets)
			r.plainSets = r.codec.AppendPlain(r.plainSets, set)
			sets[index] = r.plainSets[start:]
		}
		sets = r.convertedSets.Encode(codec, sets)
	}
	start := len(r.setIDs)
	r.setIDs = append(r.setIDs, make([]uint32, len(sets))...)
	return r.destination.StoreSets(sets, r.setIDs[start:])
}

// cutPrefixes returns the IDs of the prefixes of a record of paths, and leaves its runs.
func (r *feedReader) cutPrefixes(record *sectionRecord, prefixIDs []uint32) (ids []uint32, err error) {
	number, err := record.cutNumber()
	switch {
	case err != nil:
		return nil, err
	case record.kind == recordNumberedPaths && int(number) < len(prefixIDs):
		return prefixIDs[number:min(int(number)+maxRecordPathCount, len(prefixIDs))], nil
	case record.kind == recordListedPaths && int(number) <= len(record.payload):
		r.listedIDs, err = r.tables.resolveNLRI(record.family, record.payload[:number], &r.keys, r.listedIDs)
		record.payload = record.payload[number:]
		return r.listedIDs, err
	default:
		return nil, newError("a section of paths has a record of kind %d that starts with %d", record.kind, number)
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
		return 0, newError("a run is truncated")
	}
	rules, localIndexes, runCount := r.destination.GetRules(), &r.localIndexes, len(runs)/4
	clear(localIndexes[:])
	// The rules may have changed since the record of classes.
	hasClasses := r.copied.digest == r.digests.getDigest(rules, r.tables.BuildID) && len(r.copied.runClasses) == runCount
	r.copied.digest = (Digest{})
	if hasClasses {
		r.destination.AdoptClasses(r.copied.classes, localIndexes)
	} else {
		r.copied.runClasses = hotloop.Resize(r.copied.runClasses, runCount)
	}
	r.prefetchSetIDs(runs)
	// maskEnd ends the positions that have a list mask.
	maskEnd := 0
	for index, copiedIndex := range r.copied.runClasses {
		run := binary.LittleEndian.Uint32(runs[4*index:])
		setNumber, end := int(run>>runLengthBits), count+int(run%maxRunLength)+1
		if setNumber >= len(r.setIDs) || end > len(ids) {
			return 0, newError("a run names set %d of %d and path %d of %d", setNumber, len(r.setIDs)-1, end, len(ids))
		}
		if setID, classIndex := r.setIDs[setNumber], localIndexes[copiedIndex]; classIndex != pathclass.RejectedIndex && setID != 0 {
			fillRun(r.cells[count:], end-count, pathclass.MakeCell(classIndex, setID))
		} else if setID == 0 {
			fillRun(r.cells[count:], end-count, 0)
		} else {
			if end > maskEnd {
				maskEnd = min(count+maxRunLength, len(ids))
				rules.GetPolicy().GetListMasks(ids[count:maskEnd], r.listMasks[count:], r.scratch[:])
			}
			if err := r.destination.ClassifyPaths(setID, ids[count:end], r.listMasks[count:end], r.cells[count:end]); err != nil {
				return 0, newError("attribute set %d: %v", setNumber, err)
			}
		}
		count = end
	}
	return count, nil
}

// loadRuns stores the paths of runs for the first of ids.
func (r *feedReader) loadRuns(ids []uint32, runs []byte, marksDirty bool) error {
	count, err := r.expandRuns(ids, runs)
	if err != nil {
		return err
	}
	r.destination.StorePaths(ids[:count], r.cells[:count], r.scratch[:], marksDirty)
	return nil
}
