package processor

import (
	"context"
	"errors"
	"sync"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
)

const (
	// withdrawalTimeout is P2's limit from a deadline to the withdrawal of its routes.
	withdrawalTimeout      = 2 * time.Second
	withdrawalPollInterval = 10 * time.Millisecond
)

var errNotAdvertised = errors.New("urgent changes are unsent")

// runSweep calls sweep. If that follows a missed deadline, its changes are due within
// withdrawalTimeout: they overtake a takeover, and the cards log them for a successor.
func (n *neighbor) runSweep(family route.Family, sweep func()) {
	n.mutex.Lock()
	hasExpired := n.replicated.Families[family].StaleDeadline.HasExpired(time.Now())
	if hasExpired && n.replicated.Address.IsValid() {
		// Deadlines travel as durations, so a card's own may not have passed yet.
		n.active.programmer.UpdateNeighbors(fib.NeighborUpdate{Source: n.source, State: n.replicated})
	}
	n.mutex.Unlock()
	if hasExpired {
		n.active.priority.prioritizeExpiry(time.Now())
		n.routes.MarkExpired(family)
	}
	if sweep(); !n.active.takeover.isComplete(family) {
		n.routes.RemoveLoadedBackups(family)
	}
	if hasExpired {
		n.active.expirySwept.Notify()
	}
}

// getBackpressureDeadline returns the time from which the neighbor's input waits for no standby, or zero. Its stale routes
// matter more than the protection of its session, so their replacements get the second half of the grace period in any case.
func (n *neighbor) getBackpressureDeadline() time.Time {
	deadline := wait.GetEarlierDeadline(n.getNextDeadline(route.IPv4), n.getNextDeadline(route.IPv6))
	if deadline.IsZero() {
		return deadline
	}
	return deadline.Add(-n.active.topology.Load().config.BGP.GracePeriod / 2)
}

// getExpiryPreparationTime returns the start of the last quarter of the grace period. From then on, the stale routes of a loopback
// neighbor give way to their copies from other reflectors, so that their expiry moves no traffic (journal/reflected-copies.md).
// A standby is not told, since that follows from the deadline.
func (l *layout) getExpiryPreparationTime(deadline time.Time) time.Time {
	return deadline.Add(-l.config.BGP.GracePeriod / 4)
}

// prepareInheritedExpiries precedes the promotion, which would otherwise return to the stale copies.
func (a *active) prepareInheritedExpiries(current *layout, directory fib.Directory) {
	for address, source := range current.sources {
		entry := directory.Neighbors[source]
		if entry.Address != address || !current.config.FindNeighbor(address).IsLoopback() {
			continue
		}
		for _, family := range route.Families {
			deadline := entry.Families[family].GetNextDeadline()
			if !deadline.IsZero() && !time.Now().Before(current.getExpiryPreparationTime(deadline)) {
				a.tables.routes[address].PrepareExpiry(family)
			}
		}
	}
}

// scheduleExpiryPreparation follows the start of a deadline.
func (n *neighbor) scheduleExpiryPreparation(family route.Family) {
	deadline := n.getNextDeadline(family)
	if deadline.IsZero() || n.active.ctx.Err() != nil {
		return
	}
	current := n.active.topology.Load()
	if current.neighbors[n.address] != n || !current.config.FindNeighbor(n.address).IsLoopback() {
		return
	}
	time.AfterFunc(time.Until(current.getExpiryPreparationTime(deadline)), func() {
		switch {
		case !n.getNextDeadline(family).Equal(deadline):
			n.scheduleExpiryPreparation(family)
		case n.active.ctx.Err() == nil && n.active.getNeighbors()[n.address] == n:
			n.routes.PrepareExpiry(family)
		}
	})
}

// prioritizeImminentExpiries precedes a change of the ports. IS-IS gives up a router shortly before the
// deadline of its BGP session, so the loss of its next hop starts the withdrawal of its routes.
func (a *active) prioritizeImminentExpiries() {
	for _, neighbor := range a.getNeighbors() {
		for _, family := range route.Families {
			deadline := neighbor.getNextDeadline(family)
			if !deadline.IsZero() && time.Until(deadline).Abs() < withdrawalTimeout {
				a.priority.prioritizeExpiry(deadline)
			}
		}
	}
}

// confirmExpiries follows the sweeps of expired routes until the epoch ends. One confirmation
// visits every neighbor, so it serves all sweeps that precede it.
func (a *active) confirmExpiries() {
	for a.waitForSignal(a.expirySwept) {
		a.confirmExpiry()
	}
}

// confirmExpiry tells the cards when the neighbors have been sent the routes that replace
// the expired ones so far. It does not wait for a slow neighbor beyond withdrawalTimeout.
func (a *active) confirmExpiry() {
	if a.rib.Sync(a.ctx) != nil {
		return
	}
	sequence := a.programmer.GetStatus().Position.Sequence
	if a.rib.WaitSelected(a.ctx) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(a.ctx, withdrawalTimeout)
	defer cancel()
	for _, neighbor := range a.getNeighbors() {
		_ = wait.Poll(ctx, withdrawalPollInterval, neighbor.checkAdvertised) // Either result ends the wait.
	}
	if a.ctx.Err() == nil {
		a.programmer.ConfirmAdvertised(sequence)
		a.finishExpiry()
	}
}

// runAfterExpiry calls startBulkWork at once, unless a deadline has passed before this
// takeover. The lease may then have taken half of withdrawalTimeout, so that work and
// the table transfers wait for the withdrawals, at most for the other half.
func (a *active) runAfterExpiry(startBulkWork func()) {
	if !a.programmer.HasExpiry() {
		startBulkWork()
		return
	}
	a.rib.SetExpiryDue(true)
	a.endExpiry = sync.OnceFunc(func() {
		a.rib.SetExpiryDue(false)
		startBulkWork()
	})
	time.AfterFunc(withdrawalTimeout/2, a.endExpiry)
}

func (a *active) finishExpiry() {
	if a.endExpiry != nil {
		a.endExpiry()
	}
}

// checkAdvertised fails while the neighbor may hold a route that no longer exists.
func (n *neighbor) checkAdvertised() error {
	n.mutex.Lock()
	awaitsReconnection := n.stream == nil && n.finished != route.NewFamilySet(route.Families[:]...)
	n.mutex.Unlock()
	if awaitsReconnection || n.routes.HasUrgentChanges() {
		return errNotAdvertised
	}
	return nil
}
