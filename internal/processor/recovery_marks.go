package processor

import (
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/replication"
	"nsfr/internal/wire/route"
)

// neighborRestart names one family of a neighbor between two of its restarts.
type neighborRestart struct {
	source       route.SourceID
	family       route.Family
	restartCount uint64
}

// markUnresentRoutes tells the cards which routes each late neighbor has not resent. They
// can then enforce its recovery deadline alone, and spare the other routes.
func (t *takeover) markUnresentRoutes(family route.Family, neighbors map[route.SourceID]*neighbor) {
	for source, n := range neighbors {
		if !t.machines[family].NeedsMarks(time.Now(), source) {
			continue
		}
		n.mutex.Lock()
		restart, isDue := neighborRestart{source, family, n.restartCounts[family]}, n.mayMarkUnresentRoutes(family)
		n.mutex.Unlock()
		if !isDue || t.markedRestarts[restart] {
			continue
		}
		t.markedRestarts[restart] = true
		go func() {
			n.changePaths(replication.RecordPublishRecoveryMarks, family, nil)
			n.publishWhenInstalled(family, func(state *fib.NeighborFamily) {
				if n.restartCounts[family] == restart.restartCount && !state.RecoveryDeadline.IsZero() {
					state.HasRecoveryMarks = true
				}
			})
		}()
	}
}

// mayMarkUnresentRoutes requires n.mutex. An absent neighbor has resent nothing, and until an
// earlier deadline of its own restart, the marks show the routes which that one bounds.
func (n *neighbor) mayMarkUnresentRoutes(family route.Family) bool {
	state := n.replicated.Families[family]
	return n.replicated.HasReturned && (state.StaleDeadline.IsZero() || !state.StaleDeadline.Before(state.RecoveryDeadline.Time))
}
