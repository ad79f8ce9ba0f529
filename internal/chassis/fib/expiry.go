package fib

import (
	"time"

	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
)

// StartRecoveryDeadlines gives deadline to every neighbor and family that has
// no recovery deadline, and likewise to the IGP. A card calls it when it loses its processor.
func (r *Replica) StartRecoveryDeadlines(deadline time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.expiryLog.dropOldRecords(r.logExpired)
	r.startIGPDeadline(deadline)
	for source, neighbor := range r.directory.Neighbors {
		for family, state := range neighbor.Families {
			if state.RecoveryDeadline.IsZero() {
				neighbor.Families[family].RecoveryDeadline = Deadline{deadline}
			}
			neighbor.Families[family].HasRecoveryMarks = false
		}
		neighbor.HasReturned = false
		r.directory.Neighbors[source] = neighbor
	}
}

// BackdateRecoveryDeadlines subtracts delay from the recovery deadlines that equal deadline.
func (r *Replica) BackdateRecoveryDeadlines(deadline time.Time, delay time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.directory.IGPDeadline.Equal(deadline) {
		r.directory.IGPDeadline.Time = deadline.Add(-delay)
	}
	for source, neighbor := range r.directory.Neighbors {
		for family := range neighbor.Families {
			if current := &neighbor.Families[family].RecoveryDeadline; current.Equal(deadline) {
				current.Time = deadline.Add(-delay)
			}
		}
		r.directory.Neighbors[source] = neighbor
	}
}

// AdoptStaleDeadlines takes from others, the directory of a replica at position, the deadlines
// of absent neighbors that have reached this one late or not at all, and the recovery deadlines that have reached it late.
func (r *Replica) AdoptStaleDeadlines(position Position, others map[route.SourceID]Neighbor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if position.Epoch != r.position.Epoch || position.Sequence < r.position.Sequence {
		return
	}
	for source, neighbor := range r.directory.Neighbors {
		other := others[source].keepEarlierDeadlines(neighbor)
		if other.Address != neighbor.Address || other.ConnectionID != neighbor.ConnectionID {
			continue // The neighbor has returned, and this table lacks the marks.
		}
		for family, adopted := range other.Families {
			neighbor.Families[family].RecoveryDeadline.limitTo(adopted.RecoveryDeadline)
			switch state := &neighbor.Families[family]; {
			case state.Up && !adopted.Up && position.Sequence > r.position.Sequence:
				// The routes have ended there. At an equal position, that replica may have been cut off alone.
				state.StaleDeadline, state.StaleExtension, state.HasStaleMarks = Deadline{time.Now()}, 0, false
			case !adopted.StaleDeadline.IsZero() && (!adopted.HasStaleMarks || state.HasStaleMarks):
				state.StaleDeadline, state.StaleExtension, state.HasStaleMarks = adopted.StaleDeadline, adopted.StaleExtension, adopted.HasStaleMarks
			}
		}
		r.directory.Neighbors[source] = neighbor
	}
}

// GetNextDeadline returns the earliest deadline, or the zero time if none runs.
func (r *Replica) GetNextDeadline() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.findNextDeadline()
}

func (r *Replica) findNextDeadline() (next time.Time) {
	next = r.directory.IGPDeadline.Time
	for _, neighbor := range r.directory.Neighbors {
		for _, state := range neighbor.Families {
			next = wait.GetEarlierDeadline(next, state.GetNextDeadline())
		}
	}
	return next
}

// expiredEntries holds, by source and family, the entries whose deadline has passed.
type expiredEntries [MaxSource + 1][route.FamilyCount]expiredRoutes

type expiredRoutes struct{ hasStale, hasUnmarked bool }

func (e *expiredEntries) contains(family route.Family, entry route.Entry) bool {
	expired := e[entry.Source][family]
	return expired.hasUnmarked || expired.hasStale && entry.Stale
}

// newExpiryTest returns a test of whether the stale deadline of an entry has passed, for one batch
// of changes. It reads the clock once, and the directory only for the sources that the batch removes.
func (r *Replica) newExpiryTest() func(route.Family, route.Entry) bool {
	now := time.Now()
	var readSources [(MaxSource + 1) / 64]uint64
	return func(family route.Family, entry route.Entry) bool {
		if word, bit := &readSources[entry.Source/64], uint64(1)<<(entry.Source%64); *word&bit == 0 {
			*word |= bit
			for family, state := range r.directory.Neighbors[entry.Source].Families {
				hasExpired := state.StaleDeadline.HasExpired(now)
				r.expired[entry.Source][family] = expiredRoutes{hasStale: hasExpired, hasUnmarked: hasExpired && !state.HasStaleMarks}
			}
		}
		return r.expired.contains(family, entry)
	}
}

// newRecoveryMarkTest returns a test, for one batch of changes, of whether a source only owes a processor its table, and still has time.
// Its stale marks are then those of guessed or unresent entries. Their removal is no expiry, so the withdrawal may wait for another path.
func (r *Replica) newRecoveryMarkTest() func(route.Family, route.SourceID) bool {
	lastSource, isAwaited := route.NoSource, route.FamilySet{}
	return func(family route.Family, source route.SourceID) bool {
		if source != lastSource {
			lastSource = source
			for family, state := range r.directory.Neighbors[source].Families {
				isAwaited[family] = state.StaleDeadline.IsZero() && time.Now().Before(state.RecoveryDeadline.Time)
			}
		}
		return isAwaited[family]
	}
}

// Expire removes the paths whose deadline is at or before now, and clears those deadlines.
// A valid backup path replaces an expired one. It returns the number of changed entries and records.
func (r *Replica) Expire(now time.Time) (changeCount int) {
	r.lockTable()
	defer r.mutex.Unlock()
	if (Deadline{r.findNextDeadline()}).HasExpired(now) {
		for _, family := range route.Families {
			changeCount += r.expireFamily(family, now)
		}
		if r.directory.IGPDeadline.HasExpired(now) {
			changeCount += r.expireIGPRecords()
		}
	}
	return changeCount
}

func (r *Replica) expireFamily(family route.Family, now time.Time) (changeCount int) {
	// At a recovery deadline, the neighbors' own timers remove the routes.
	filter, needsWithdrawal := r.newExpiryFilter(), map[route.SourceID]bool{}
	for source, neighbor := range r.directory.Neighbors {
		switch state, port := &neighbor.Families[family], r.neighborPorts[neighbor.Address]; {
		case state.RecoveryDeadline.HasExpired(now) && state.HasRecoveryMarks:
			filter.addExpiredNeighbor(source, port, family, expiredRoutes{hasStale: true})
			*state = NeighborFamily{Up: true}
		case state.RecoveryDeadline.HasExpired(now):
			filter.addExpiredNeighbor(source, port, family, expiredRoutes{hasUnmarked: true})
			*state = NeighborFamily{}
		case state.StaleDeadline.HasExpired(now):
			filter.addExpiredNeighbor(source, port, family, expiredRoutes{hasStale: true, hasUnmarked: !state.HasStaleMarks})
			if !state.HasStaleMarks {
				*state = NeighborFamily{} // The neighbor has not returned, so it owes the next processor nothing.
			}
			needsWithdrawal[source], state.StaleDeadline, state.HasStaleMarks = true, Deadline{}, false
		case state.Up:
			filter.addLiveNeighbor(source, port, family)
		}
		r.directory.Neighbors[source] = neighbor
	}
	filter.hasExpiredIGP = r.directory.IGPDeadline.HasExpired(now)
	if !filter.hasExpiry[family] && !filter.hasExpiredIGP {
		return 0
	}
	filter.addRemovedSources(&r.directory, family, false)
	var changes Changes
	var annotations Annotations
	r.table.walkValues(family, func(prefix route.Prefix, value uint64) {
		entry := unpackEntry(value)
		if remaining := filter.apply(family, entry); remaining != entry {
			changes = changes.appendValue(prefix, packEntry(remaining))
			remaining.Flags = route.HasOtherPath // The entry had a backup port, and there may be a third path.
			if changeCount++; remaining.Source != entry.Source {
				remaining.Flags |= route.HasGuessedSource
				r.expiredCount++
			}
			annotations = annotations.Append(route.Change{Entry: remaining})
		}
	})
	isLogged := func(_ route.Family, removed route.Entry) bool { return needsWithdrawal[removed.Source] }
	_ = r.applyChanges(changes, annotations, isLogged) // Prefixes that come from the table are well formed.
	return changeCount
}
