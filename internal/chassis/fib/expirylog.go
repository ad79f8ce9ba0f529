package fib

import (
	"slices"
	"time"

	"nsfr/internal/wire/route"
)

// expiryLogRetention is how long a connected processor is given to withdraw an
// expired prefix from its neighbors, which is due within 2 s.
const expiryLogRetention = 5 * time.Second

// expiryLog holds the removals of expired routes, oldest first. A route leaves
// the cards before it is withdrawn, so only this log tells a new processor that
// its neighbors may still hold one.
type expiryLog []expiryRecord

type expiryRecord struct {
	removals  Changes
	startTime time.Time
}

func (l *expiryLog) addRemovals(removals Changes) {
	if len(removals) > 0 {
		*l = append(*l, expiryRecord{removals, time.Now()})
	}
}

// dropOldRecords must be called only while a processor is connected, or at its loss.
func (l *expiryLog) dropOldRecords() {
	isOld := func(record expiryRecord) bool { return time.Since(record.startTime) > expiryLogRetention }
	if len(*l) > 0 && isOld((*l)[0]) {
		*l = slices.DeleteFunc(*l, isOld)
	}
}

// restartRetention gives a new processor the whole expiryLogRetention.
func (l *expiryLog) restartRetention() {
	for index := range *l {
		(*l)[index].startTime = time.Now()
	}
}

// listRemovals omits the prefixes that have returned to table.
func (l *expiryLog) listRemovals(table *Table) (removals Changes) {
	for _, record := range *l {
		_ = record.removals.walkValues(func(prefix route.Prefix, _ uint32) { // They were validated when they were applied.
			if table.Get(prefix) == (route.Entry{}) {
				removals = removals.appendValue(prefix, 0)
			}
		})
	}
	return removals
}
