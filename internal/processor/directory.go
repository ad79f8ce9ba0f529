package processor

import (
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

// directoryChange edits a neighbor's entry in the cards' directory. It runs with
// neighbor.mutex held.
type directoryChange func(*fib.NeighborFamily)

func (n *neighbor) publish(family route.Family, change directoryChange) {
	n.publishEntry(func(entry *fib.Neighbor) { change(&entry.Families[family]) })
}

// publishEntry returns the sequence of the change, or 0 if there is none.
func (n *neighbor) publishEntry(change func(*fib.Neighbor)) (sequence uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previous := n.replicated
	change(&n.replicated)
	n.replicated.Log = n.log.Describe()
	if n.replicated == previous || !n.replicated.Address.IsValid() {
		return 0
	}
	sequence = n.active.programmer.UpdateNeighbors(fib.NeighborUpdate{Source: n.source, State: n.replicated})
	n.log.SetPublished(n.replicated.Log, sequence)
	n.reportRouteState()
	return sequence
}

func (n *neighbor) publishSessionState(state fib.SessionState) {
	n.publishEntry(func(entry *fib.Neighbor) { entry.Session = state })
}

// inheritSessionState adopts the state in the previous processor's entry of the neighbor's source.
func (n *neighbor) inheritSessionState(previous fib.Neighbor) {
	if previous.Address == n.address {
		n.replicated.Session, n.adopted.State, n.inheritedFailureCount = previous.Session, previous.Session, &previous.Session.BFDFailureCount
	}
}

func (n *neighbor) publishWhenInstalled(family route.Family, change directoryChange) {
	if n.active.rib.Sync(n.active.ctx) == nil {
		n.publish(family, change)
	}
}

// finishSweep publishes change once the cards have applied a sweep. It returns
// at once, so that the sweep of the other family does not wait for selection.
// Only the session's event loop calls it and waitForSweep.
func (n *neighbor) finishSweep(family route.Family, change directoryChange) {
	n.finishLateInput(family)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// With no deadline to clear, the session's next event need not wait for the cards.
	changed := n.replicated.Families[family]
	if change(&changed); changed == n.replicated.Families[family] {
		return
	}
	finished := make(chan struct{})
	n.sweeps[family] = finished
	go func() {
		defer close(finished)
		n.publishWhenInstalled(family, change)
	}()
}

// publishStaleMarks tells the cards which routes of a reconnected neighbor are
// still stale, so that its deadline spares the others even without a processor.
// The marks are ordered with the sweeps, but no sweep waits for the cards.
func (n *neighbor) publishStaleMarks(family route.Family) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	restartCount := n.restartCounts[family]
	lacksMarks := func() bool {
		state := n.replicated.Families[family]
		return n.restartCounts[family] == restartCount && !state.StaleDeadline.IsZero() && !state.HasStaleMarks
	}
	if !lacksMarks() {
		return
	}
	previous, finished := n.sweeps[family], make(chan struct{})
	n.sweeps[family] = finished
	go func() {
		if previous != nil {
			<-previous
		}
		n.mutex.Lock()
		isNeeded := lacksMarks()
		n.mutex.Unlock()
		if isNeeded {
			n.changePaths(replication.RecordPublishStaleMarks, family, nil)
		}
		if close(finished); isNeeded {
			n.publishWhenInstalled(family, func(state *fib.NeighborFamily) { state.HasStaleMarks = state.HasStaleMarks || lacksMarks() })
		}
	}()
}

// waitForSweep keeps the directory changes of family in the order of their events.
func (n *neighbor) waitForSweep(family route.Family) {
	if n.sweeps[family] != nil {
		<-n.sweeps[family]
	}
}

// publishUp overtakes a pending sweep, which can take a whole selection pass. If
// its deadline has expired and so would apply to new routes, the returned stream
// imports only after it. Export must not wait, because other withdrawals may be due.
func (n *neighbor) publishUp(family route.Family, stream session.Stream) session.Stream {
	if n.sweeps[family] != nil && !time.Now().Before(n.getNextDeadline(family)) {
		stream = delayedImportStream{Stream: stream, sweepFinished: n.sweeps[family]}
	}
	n.publish(family, func(state *fib.NeighborFamily) { state.Up = true })
	return stream
}

type delayedImportStream struct {
	session.Stream
	sweepFinished <-chan struct{}
}

func (s delayedImportStream) Import(updates []byte) error {
	<-s.sweepFinished
	return s.Stream.Import(updates)
}
