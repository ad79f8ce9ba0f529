package fib

import (
	"cmp"
	"iter"
	"math"
	"net/netip"
	"slices"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/wire/route"
)

// The sizes in bytes from which a changeLog is trimmed, and from which it also drops the repetitions of a prefix.
const minTrimmedLogSize, minCompactedLogSize = 64 << 10, 16 << 20

// changeLog holds the prefixes of one family whose route a card has removed, or replaced with one of another source or with other
// attributes. Any of those changes may be a withdrawal for a neighbor, and only this log tells a processor without tables of it.
//
// Invariant: a change stays until every neighbor of the card that may hold routes has been sent it, or a later change stands for it.
type changeLog struct {
	// records are immutable.
	records []changeRecord
	// size is that of records. trimmedSize and compactedSize are its values after the last of those steps.
	size, trimmedSize, compactedSize int
	isTrimming                       bool `handover:"-"`
}

// changeRecord has the changes of the batch at position, each with the entry that it has replaced.
type changeRecord struct {
	position Position
	replaced Changes
}

// SentSequences holds the sequence up to which a neighbor has been sent the changes of each family, or 0.
type SentSequences map[netip.Addr][route.FamilyCount]uint64

// StartChangeLog makes the replica keep what ListRemovals needs. getSentSequences returns the
// neighbors that may hold routes, and is called on another goroutine without a lock.
func (r *Replica) StartChangeLog(getSentSequences func() SentSequences) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.getSentSequences = getSentSequences
	r.setChangeLogs([route.FamilyCount]changeLog{})
}

// setChangeLogs requires mutex. A running trimChangeLog has no effect on the new logs.
func (r *Replica) setChangeLogs(logs [route.FamilyCount]changeLog) { r.changeLogs = &logs }

// logChanges requires mutex, and a replica with changeLogs.
func (r *Replica) logChanges(position Position, replaced [route.FamilyCount]Changes) {
	for _, family := range route.Families {
		if len(replaced[family]) == 0 {
			continue
		}
		log, added := &r.changeLogs[family], changeRecord{position, replaced[family]}
		log.records, log.size = append(log.records, added), log.size+added.getSize()
		if !log.isTrimming && log.size >= max(minTrimmedLogSize, log.trimmedSize+log.trimmedSize/4) {
			log.isTrimming = true
			go r.trimChangeLog(family, log, *log)
		}
	}
}

// logExpired moves a record that leaves the expiryLog to the changeLogs. It requires mutex.
func (r *Replica) logExpired(record expiryRecord) {
	if r.changeLogs == nil {
		return
	}
	var replaced [route.FamilyCount]Changes
	_ = slices.Concat(record.removals, record.replacements).walkValues(func(prefix route.Prefix, _ uint64) { // They are well formed.
		replaced[prefix.Family] = replaced[prefix.Family].appendValue(prefix, 0)
	})
	r.logChanges(Position{Epoch: r.position.Epoch, Sequence: record.sequence + 1}, replaced)
}

func (c changeRecord) getSize() int {
	const overhead = 64
	return overhead + len(c.replaced)
}

func sumSizes(records []changeRecord) (size int) {
	for _, record := range records {
		size += record.getSize()
	}
	return size
}

// trimChangeLog drops from log the needless part of earlier, a copy of it. It delays no batch.
func (r *Replica) trimChangeLog(family route.Family, log *changeLog, earlier changeLog) {
	sentSequence := r.findLowestSentSequence(family)
	kept := slices.DeleteFunc(slices.Clone(earlier.records), func(record changeRecord) bool {
		return record.position.Sequence <= sentSequence
	})
	size := sumSizes(kept)
	compactedSize := min(earlier.compactedSize, size)
	if size >= max(minCompactedLogSize, 2*compactedSize) {
		kept = compactRecords(kept)
		size = sumSizes(kept)
		compactedSize = size
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	log.records = append(kept, log.records[len(earlier.records):]...)
	log.size, log.trimmedSize, log.compactedSize, log.isTrimming = log.size-earlier.size+size, size, compactedSize, false
}

// findLowestSentSequence ignores a neighbor that has never had family.
func (r *Replica) findLowestSentSequence(family route.Family) uint64 {
	lowest, sentSequences := uint64(math.MaxUint64), r.getSentSequences()
	r.VisitDirectory(func(directory *Directory) {
		for _, neighbor := range directory.Neighbors {
			sequences, mayHoldRoutes := sentSequences[neighbor.Address]
			if mayHoldRoutes && (sequences[family] != 0 || neighbor.Families[family].Up) {
				lowest = min(lowest, sequences[family])
			}
		}
	})
	return lowest
}

// compactRecords keeps, for each epoch, the last change of a prefix and the last one that has replaced
// another source than that. ListRemovals then yields the same prefixes. It reorders records.
func compactRecords(records []changeRecord) (compacted []changeRecord) {
	slices.SortStableFunc(records, func(a, b changeRecord) int { return cmp.Compare(b.position.Sequence, a.position.Sequence) })
	type laterChanges struct {
		source         route.SourceID
		hasOtherSource bool
	}
	byEpoch := map[fabric.Epoch]map[route.Prefix]laterChanges{}
	for _, record := range records {
		if byEpoch[record.position.Epoch] == nil {
			byEpoch[record.position.Epoch] = map[route.Prefix]laterChanges{}
		}
		var kept Changes
		byPrefix := byEpoch[record.position.Epoch]
		_ = record.replaced.walkValues(func(prefix route.Prefix, value uint64) { // They are well formed.
			source := unpackEntry(value).Source
			if later, hasLater := byPrefix[prefix]; !hasLater || !later.hasOtherSource && later.source != source {
				byPrefix[prefix], kept = laterChanges{source, hasLater}, kept.appendValue(prefix, value)
			}
		})
		if len(kept) > 0 {
			compacted = append(compacted, changeRecord{record.position, kept})
		}
	}
	slices.Reverse(compacted)
	return compacted
}

// ListRemovals yields the prefixes of family whose route an epoch other than exceptEpoch has removed or replaced in a batch after
// afterSequence, some of them repeatedly. It omits the routes that came from the neighbor receiver.
func (r *Replica) ListRemovals(
	family route.Family, afterSequence uint64, exceptEpoch fabric.Epoch, receiver netip.Addr,
) iter.Seq[route.Prefix] {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var records []changeRecord
	if r.changeLogs != nil {
		records = r.changeLogs[family].records
	}
	isReceiver := map[route.SourceID]bool{}
	for source, neighbor := range r.directory.Neighbors {
		if neighbor.Address == receiver {
			isReceiver[source] = true
		}
	}
	return func(yield func(route.Prefix) bool) {
		isContinued := true
		for _, record := range records {
			if record.position.Sequence <= afterSequence || record.position.Epoch == exceptEpoch {
				continue
			}
			_ = record.replaced.walkValues(func(prefix route.Prefix, value uint64) { // They are well formed.
				isContinued = isContinued && (isReceiver[unpackEntry(value).Source] || yield(prefix))
			})
		}
	}
}
