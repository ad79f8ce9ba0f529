package fib

import (
	"time"

	"nsfr/internal/route"
	"nsfr/internal/wait"
)

// StartRecoveryDeadlines gives deadline to every neighbor and family that has
// no recovery deadline. A card calls it when it loses its processor.
func (r *Replica) StartRecoveryDeadlines(deadline time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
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
	return r.directory.GetNextDeadline()
}

// GetNextDeadline returns the earliest deadline, or the zero time if none runs.
func (d Directory) GetNextDeadline() time.Time {
	var next time.Time
	for _, neighbor := range d.Neighbors {
		for _, state := range neighbor.Families {
			next = wait.GetEarlierDeadline(next, state.GetNextDeadline())
		}
	}
	return next
}

// Expire removes the routes whose deadline is at or before now, clears those
// deadlines and returns the number of removed routes.
func (r *Replica) Expire(now time.Time) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := 0
	for _, family := range route.Families {
		count += r.expireFamily(family, now)
	}
	r.expiredCount += uint64(count)
	return count
}

func (r *Replica) expireFamily(family route.Family, now time.Time) int {
	removeStale, removeAll := map[route.SourceID]bool{}, map[route.SourceID]bool{}
	for source, neighbor := range r.directory.Neighbors {
		switch state := &neighbor.Families[family]; {
		case state.RecoveryDeadline.hasExpired(now):
			removeAll[source], *state = true, NeighborFamily{}
		case state.StaleDeadline.hasExpired(now):
			removeStale[source], removeAll[source] = true, !state.HasStaleMarks
			state.StaleDeadline, state.HasStaleMarks = Deadline{}, false
		}
		r.directory.Neighbors[source] = neighbor
	}
	if len(removeStale)+len(removeAll) == 0 {
		return 0
	}
	return r.rewriteEntries(family, func(entry route.Entry) route.Entry {
		if removeAll[entry.Source] || entry.Stale && removeStale[entry.Source] {
			return route.Entry{}
		}
		return entry
	})
}
