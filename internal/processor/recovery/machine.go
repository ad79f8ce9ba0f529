// Package recovery decides the course of a takeover for one address family:
// when updates are held, when full selection runs, when each neighbor gets
// End-of-RIB and when a neighbor that owes its marker is given up.
//
// Recovery ends when every pending neighbor has finished: it sent End-of-RIB, went
// down, or reached its deadline, which the cards started at the crash. Machine
// is pure. The processor passes it the time and its observations, and performs
// the returned actions.
package recovery

import (
	"cmp"
	"slices"
	"time"

	"nsfr/internal/wire/route"
)

const (
	// maxStallTimeout is the stall timeout for grace periods of 40 s or more.
	maxStallTimeout = 10 * time.Second
	// maxIdleTimeout ends the transfer of a neighbor that sends no End-of-RIB,
	// soon enough for P3's 5 s.
	maxIdleTimeout = 3 * time.Second
	// A transfer advances when the most routes that the neighbor has had grow by
	// minProgress and by 1/progressDivisor. Neither churn nor a repeated transfer counts.
	minProgress, progressDivisor = 100, 1000
	// A neighbor that has ended its transfer without End-of-RIB is given up endOfRIBMargin
	// before its deadline, so that the others get ours before their own timers expire.
	endOfRIBMargin = 500 * time.Millisecond
)

// Pending is a neighbor that owes an End-of-RIB marker.
type Pending struct {
	Source route.SourceID
	// Deadline is the end of the grace period for the neighbor's routes.
	Deadline time.Time
	// HasPaths is set if the RIB holds its paths as stale ones. Only the end of the
	// recovery then waits for its marker.
	HasPaths bool
}

// Observation is the current state of one neighbor in the machine's family.
type Observation struct {
	Source route.SourceID
	// Finished is set once the neighbor's unresolved entries have been swept.
	Finished    bool
	Established bool
	// SendsEndOfRIB is set if both OPENs have the graceful restart capability.
	SendsEndOfRIB bool
	// Restarting is the R bit of the neighbor's OPEN.
	Restarting      bool
	ReceivedCount   int
	UnresolvedCount int
}

// Actions is the result of a step, to be performed in field order.
type Actions struct {
	// Expired lists the neighbors that missed their deadline, and Idle those
	// without the capability whose transfer has ended. The caller sweeps both
	// kinds and steps again.
	Expired, Idle []route.SourceID
	// SelectAll is set in the one step at which full selection must run.
	SelectAll bool
	// HoldWithdrawals is set while a pending transfer may still bring a
	// replacement for a lost route.
	HoldWithdrawals bool
	// EndOfRIB lists the established neighbors that may be sent End-of-RIB.
	EndOfRIB []route.SourceID
	// Complete is set once no marker is pending.
	Complete bool
}

type transfer struct {
	Pending
	// selectionTime is when selection runs without this marker. A late takeover
	// leaves half of its time to the tables, since neighbors see each premature choice.
	selectionTime time.Time
	// advancedAt is when the transfer last advanced, and receivedCount its size then.
	advancedAt    time.Time
	receivedCount int
	hasConnected  bool
}

// Machine is the recovery state of one address family.
type Machine struct {
	// stallTimeout is how long a transfer may stand still, and also how long
	// before a deadline selection runs without the missing markers.
	stallTimeout time.Duration
	pending      map[route.SourceID]*transfer
	selected     bool
}

// NewMachine starts a recovery at now.
func NewMachine(now time.Time, gracePeriod time.Duration, pending []Pending) *Machine {
	machine := &Machine{stallTimeout: min(maxStallTimeout, gracePeriod/4), pending: map[route.SourceID]*transfer{}}
	for _, neighbor := range pending {
		margin := min(machine.stallTimeout, neighbor.Deadline.Sub(now)/2)
		machine.pending[neighbor.Source] = &transfer{Pending: neighbor, selectionTime: neighbor.Deadline.Add(-margin), advancedAt: now}
	}
	return machine
}

// GetPending returns the neighbors that still owe a marker, ordered by source.
func (m *Machine) GetPending() []Pending {
	pending := make([]Pending, 0, len(m.pending))
	for _, transfer := range m.pending {
		pending = append(pending, transfer.Pending)
	}
	slices.SortFunc(pending, func(a, b Pending) int { return cmp.Compare(a.Source, b.Source) })
	return pending
}

// Step advances the machine to now. neighbors must describe every configured
// neighbor: one that is missing has been removed, and owes nothing.
func (m *Machine) Step(now time.Time, neighbors []Observation) Actions {
	var actions Actions
	stillPending := make(map[route.SourceID]*transfer, len(m.pending))
	awaitedCount, unresolvedCount, nearDeadline := 0, 0, false
	for _, neighbor := range neighbors {
		transfer := m.pending[neighbor.Source]
		if transfer == nil || neighbor.Finished {
			continue
		}
		stillPending[neighbor.Source] = transfer
		if !transfer.HasPaths {
			awaitedCount, unresolvedCount = awaitedCount+1, unresolvedCount+neighbor.UnresolvedCount
			nearDeadline = nearDeadline || !now.Before(transfer.selectionTime)
		}

		transfer.recordProgress(now, neighbor)
		switch pause := now.Sub(transfer.advancedAt); {
		case !now.Before(transfer.Deadline):
			actions.Expired = append(actions.Expired, neighbor.Source)
		case neighbor.Established && !neighbor.Restarting && pause >= m.stallTimeout && transfer.Deadline.Sub(now) <= endOfRIBMargin:
			actions.Expired = append(actions.Expired, neighbor.Source)
		case neighbor.Established && !neighbor.SendsEndOfRIB && pause >= min(maxIdleTimeout, m.stallTimeout):
			actions.Idle = append(actions.Idle, neighbor.Source)
		case pause < m.stallTimeout && !transfer.HasPaths:
			actions.HoldWithdrawals = true
		}
	}
	m.pending = stillPending

	actions.Complete = len(m.pending) == 0
	actions.SelectAll = !m.selected && (awaitedCount == 0 || nearDeadline)
	m.selected = m.selected || actions.SelectAll
	actions.HoldWithdrawals = actions.HoldWithdrawals && !m.selected
	for _, neighbor := range neighbors {
		if neighbor.Established && m.maySendEndOfRIB(neighbor, awaitedCount, unresolvedCount) {
			actions.EndOfRIB = append(actions.EndOfRIB, neighbor.Source)
		}
	}
	return actions
}

// maySendEndOfRIB never waits for the neighbor's own marker, which in two
// adjacent restarts would be a deadlock.
func (m *Machine) maySendEndOfRIB(neighbor Observation, awaitedCount, unresolvedCount int) bool {
	if transfer := m.pending[neighbor.Source]; transfer != nil && !transfer.HasPaths {
		awaitedCount--
		unresolvedCount -= neighbor.UnresolvedCount
	}
	return awaitedCount == 0 || unresolvedCount == 0 && (m.selected || neighbor.Restarting)
}

func (t *transfer) recordProgress(now time.Time, current Observation) {
	if current.Established && !t.hasConnected || current.ReceivedCount >= t.receivedCount+max(minProgress, t.receivedCount/progressDivisor) {
		t.advancedAt, t.receivedCount, t.hasConnected = now, current.ReceivedCount, true
	}
}
