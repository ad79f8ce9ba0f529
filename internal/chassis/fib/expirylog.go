package fib

import (
	"slices"
	"time"

	"nsfr/internal/wire/route"
)

// expiryLogRetention is how long a connected processor is given to withdraw an
// expired prefix from its neighbors, which is due within 2 s.
const expiryLogRetention = 5 * time.Second

// expiryLog holds the prefixes of expired routes, oldest first. A route leaves
// the cards before it is withdrawn, so only this log tells a new processor that
// its neighbors may still hold one.
type expiryLog []expiryRecord

type expiryRecord struct {
	// replacements holds the prefixes that have another source now. A new processor may
	// have to withdraw them too, so they stay only until they have been advertised.
	removals, replacements Changes
	// sequence is the position before these changes.
	sequence  uint64
	startTime time.Time
}

func (l *expiryLog) addRecord(record expiryRecord) {
	if len(record.removals)+len(record.replacements) > 0 {
		record.startTime = time.Now()
		*l = append(*l, record)
	}
}

// newExpiryLog returns the log of a snapshot whose Expired is well formed.
func newExpiryLog(snapshot Snapshot) (log expiryLog) {
	record := expiryRecord{sequence: max(snapshot.Position.Sequence, 1) - 1}
	_ = snapshot.Expired.walkValues(func(prefix route.Prefix, value uint64) {
		if value == 0 {
			record.removals = record.removals.appendValue(prefix, 0)
		} else {
			record.replacements = record.replacements.appendValue(prefix, 0)
		}
	})
	log.addRecord(record)
	return log
}

// AdoptExpired replaces the list of expired prefixes with that of snapshot.
func (r *Replica) AdoptExpired(snapshot Snapshot) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.expiryLog = newExpiryLog(snapshot)
}

// dropReplacements applies Batch.AdvertisedSequence.
func (l *expiryLog) dropReplacements(advertisedSequence uint64) {
	for index := range *l {
		if record := &(*l)[index]; record.sequence < advertisedSequence {
			record.replacements = nil
		}
	}
}

// dropOldRecords must be called only while a processor is connected, or at its loss. It passes each of them to keep.
func (l *expiryLog) dropOldRecords(keep func(expiryRecord)) {
	count := 0
	for ; count < len(*l) && time.Since((*l)[count].startTime) > expiryLogRetention; count++ {
		keep((*l)[count])
	}
	*l = slices.Delete(*l, 0, count)
}

// restartRetention gives a new processor the whole expiryLogRetention.
func (l *expiryLog) restartRetention() {
	for index := range *l {
		(*l)[index].startTime = time.Now()
	}
}

// listPrefixes returns each prefix with its entry in table. It omits the removed ones that have returned.
func (l *expiryLog) listPrefixes(table *Table) (prefixes Changes) {
	for _, record := range *l {
		_ = record.removals.walkValues(func(prefix route.Prefix, _ uint64) { // They were validated when they were applied.
			if table.Get(prefix) == (route.Entry{}) {
				prefixes = prefixes.appendValue(prefix, 0)
			}
		})
		_ = record.replacements.walkValues(func(prefix route.Prefix, _ uint64) {
			prefixes = prefixes.appendValue(prefix, packEntry(table.Get(prefix)))
		})
	}
	return prefixes
}
