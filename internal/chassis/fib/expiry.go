package fib

import (
	"time"

	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
)

// StartRecoveryDeadlines gives deadline to every neighbor and family that has
// no recovery deadline. A card calls it when it loses its processor.
func (r *Replica) StartRecoveryDeadlines(deadline time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.expiryLog.dropOldRecords()
	for source, neighbor := range r.directory.Neighbors {
		for family, state := range neighbor.Families {
			if state.RecoveryDeadline.IsZero() {
				neighbor.Families[family].RecoveryDeadline = Deadline{deadline}
			}
		}
		r.directory.Neighbors[source] = neighbor
	}
}

// GetNextDeadline returns the earliest deadline, or the zero time if none runs.
func (r *Replica) GetNextDeadline() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var next time.Time
	for _, neighbor := range r.directory.Neighbors {
		for _, state := range neighbor.Families {
			next = wait.GetEarlierDeadline(next, state.GetNextDeadline())
		}
	}
	return next
}

// expiredEntries holds, by source and family, the entries whose stale deadline has passed.
type expiredEntries [MaxSource + 1][route.FamilyCount]struct{ hasStale, hasUnmarked bool }

func (e *expiredEntries) contains(family route.Family, entry route.Entry) bool {
	expired := e[entry.Source][family]
	return expired.hasUnmarked || expired.hasStale && entry.Stale
}

// findExpiredEntries reads the directory and the clock once for a whole batch of changes.
func (r *Replica) findExpiredEntries() *expiredEntries {
	now := time.Now()
	r.expired = expiredEntries{}
	for source, neighbor := range r.directory.Neighbors {
		for family := range neighbor.Families {
			if state := &neighbor.Families[family]; state.StaleDeadline.HasExpired(now) {
				expired := &r.expired[source&MaxSource][family]
				expired.hasStale, expired.hasUnmarked = true, !state.HasStaleMarks
			}
		}
	}
	return &r.expired
}

// Expire removes the routes whose deadline is at or before now, clears those
// deadlines and returns the number of removed routes.
func (r *Replica) Expire(now time.Time) int {
	r.lockTable()
	defer r.mutex.Unlock()
	count := 0
	for _, family := range route.Families {
		count += r.expireFamily(family, now)
	}
	r.expiredCount += uint64(count)
	return count
}

func (r *Replica) expireFamily(family route.Family, now time.Time) (count int) {
	removeStale, removeAll := map[route.SourceID]bool{}, map[route.SourceID]bool{}
	for source, neighbor := range r.directory.Neighbors {
		switch state := &neighbor.Families[family]; {
		case state.RecoveryDeadline.HasExpired(now):
			removeAll[source], *state = true, NeighborFamily{}
		case !state.StaleDeadline.HasExpired(now):
		case state.HasStaleMarks:
			removeStale[source], state.StaleDeadline, state.HasStaleMarks = true, Deadline{}, false
		default:
			// The neighbor has not returned, so it owes the next processor nothing.
			removeStale[source], removeAll[source], *state = true, true, NeighborFamily{}
		}
		r.directory.Neighbors[source] = neighbor
	}
	if len(removeStale)+len(removeAll) == 0 {
		return 0
	}
	var removals Changes
	r.table.walkValues(family, func(prefix route.Prefix, value uint32) {
		if entry := unpackEntry(value); removeAll[entry.Source] || entry.Stale && removeStale[entry.Source] {
			removals = removals.appendValue(prefix, 0)
			count++
		}
	})
	// At a recovery deadline, the neighbors' own timers remove the routes.
	needsWithdrawal := func(_ route.Family, removed route.Entry) bool { return removeStale[removed.Source] }
	_ = r.applyChanges(removals, needsWithdrawal) // Prefixes that come from the table are well formed.
	return count
}
