package processor

import (
	"net"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/processor/importguard"
	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

// This file implements session.Handler. The directory on the cards must be
// right whenever this processor dies, so a family is published as up before its
// first route, a deadline before the stale marks, and the end of a deadline
// only after the cards have applied the sweep.

func (n *neighbor) GetRestartFlags() session.RestartFlags {
	cards := n.active.programmer.GetCards()
	// The previous processor has set the F bits if it had had a session. If they were now clear, the card would reset
	// a connection that has that OPEN, and a neighbor that is only a helper would delete the routes.
	keepsForwardingBits := (n.hasInheritedOpen.Load() || n.adopted.State.HasForwardingBits) && n.active.takeover.getStatus().Graceful
	n.mutex.Lock()
	defer n.mutex.Unlock()
	wasUp := n.adopted.Up != route.FamilySet{}
	flags := session.RestartFlags{Restarted: wasUp && (n.stream == nil || n.active.takeover.isInProgress())}
	if cards[n.link.card].LossCount == 0 && !failpoint.IsEnabled("open-without-forwarding-state") {
		if flags.Forwarding = n.adopted.Up; keepsForwardingBits {
			flags.Forwarding = route.NewFamilySet(route.Families[:]...)
		}
	}
	if n.link.isLoopback {
		if flags.Forwarding = n.getLoopbackForwarding(); keepsForwardingBits && n.adopted.State.HasForwardingBits {
			flags.Forwarding = route.NewFamilySet(route.Families[:]...)
		}
	}
	return flags
}

func (n *neighbor) Establish(negotiated session.Negotiated, socket net.Conn) session.Stream {
	relay, _ := socket.(*cardlink.RelayConn)
	stream := &connectionStream{neighbor: n, relay: relay, negotiated: negotiated, closed: make(chan struct{})}
	if n.continued != nil && n.continued.Relay == relay {
		stream.Stream, stream.isContinued = n.continued.Stream, true
		n.closeAfterMove(relay)
	} else {
		stream.Stream, stream.previousID = replication.OpenStream(n.routes, negotiated), n.getConnectionID()
		if hash := n.outdatedHash.Load(); hash != 0 && hash == negotiated.SettingsHash {
			stream.Detach() // The tables may have the commit before the session does.
		}
	}
	stream.importer = importguard.Importer{
		Guard: n.active.guard, Source: n.source, Neighbor: n.address, Apply: stream.ImportWithFlag, BeforeSuspect: n.announceSuspect,
	}
	n.publishEntry(func(entry *fib.Neighbor) {
		entry.ConnectionID, entry.HasReturned = uint64(relay.Status.ID), true
		entry.SettingsHash, entry.Swept = negotiated.SettingsHash, route.FamilySet{}
	})
	n.publishHoldDown(time.Time{})
	n.lacksRestartBit.Store(relay.Status.LacksRestartBit)
	n.active.takeover.lastEstablishedAt.Store(new(time.Now()))
	n.mutex.Lock()
	n.connectionID, n.stream, n.negotiated = relay.Status.ID, stream.Stream, negotiated
	n.mutex.Unlock()
	var wrapped session.Stream = stream
	for _, family := range route.Families {
		if negotiated.Families[family] {
			wrapped = n.publishUp(family, wrapped)
			n.publishStaleMarks(family)
		}
		if n.active.takeover.isComplete(family) {
			n.allowEndOfRIB(family)
		}
	}
	n.active.takeover.changed.Notify()
	return wrapped
}

func (n *neighbor) getConnectionID() cardlink.ConnectionID {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.connectionID
}

// flushPaths deletes the paths of family. A neighbor that lists no family in its graceful restart capability still
// retains this router's routes, so its Adj-RIB-Out stays for the grace period, unless the neighbor reconnects.
func (n *neighbor) flushPaths(family route.Family) {
	n.mutex.Lock()
	ended, negotiated := n.stream, n.negotiated
	n.mutex.Unlock()
	if !negotiated.Families[family] || !negotiated.GracefulRestart || negotiated.Open.GracefulRestart.Families[family] {
		n.changePaths(replication.RecordFlush, family, nil)
		return
	}
	n.changePaths(replication.RecordFlushReceived, family, nil)
	time.AfterFunc(n.active.topology.Load().config.BGP.GracePeriod, func() {
		n.mutex.Lock()
		isAbsent := n.stream == ended && n.replicated.Address.IsValid()
		n.mutex.Unlock()
		if isAbsent && n.active.ctx.Err() == nil {
			n.changePaths(replication.RecordClearAdvertisedStale, family, nil)
		}
	})
}

// isSteady reports whether the neighbor's routes depend only on the input of its
// established connection.
func (n *neighbor) isSteady() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for family, state := range n.replicated.Families {
		if !n.finished[family] || !state.GetNextDeadline().IsZero() {
			return false
		}
	}
	return true
}

func (n *neighbor) RetainStale(family route.Family, deadline time.Time, extension time.Duration) {
	n.waitForSweep(family)
	n.changePaths(replication.RecordMarkStale, family, func(state *fib.NeighborFamily) {
		state.StaleDeadline.Time, state.StaleExtension, state.HasStaleMarks = deadline, extension, false
		state.HasRecoveryMarks = false
		n.restartCounts[family]++
		n.replicated.HasReturned = false
	})
	n.adoptedAllStale[family] = true
	n.scheduleExpiryPreparation(family)
}

func (n *neighbor) ExtendStale(family route.Family, deadline time.Time) {
	n.publish(family, func(state *fib.NeighborFamily) { state.StaleDeadline.Time, state.StaleExtension = deadline, 0 })
}

func (n *neighbor) ReceiveEndOfRIB(family route.Family) {
	n.waitForSweep(family)
	n.sweepUnresolved(family)
	n.finishSweep(family, func(state *fib.NeighborFamily) { *state = fib.NeighborFamily{Up: true} })
}

func (n *neighbor) SweepStale(family route.Family, _ string) {
	n.waitForSweep(family)
	n.runSweep(family, func() {
		switch {
		case failpoint.IsEnabled("keep-stale-routes"):
		case n.adoptedAllStale[family]:
			n.changePaths(replication.RecordSweepStale, family, nil)
		default:
			n.changePaths(replication.RecordExpireStale, family, nil)
		}
	})
	isComplete := n.adoptedAllStale[family]
	n.finishSweep(family, func(state *fib.NeighborFamily) {
		state.StaleDeadline, state.HasStaleMarks = fib.Deadline{}, false
		if isComplete { // No route from before a takeover is left, and after another one this deadline would remove the resent ones.
			state.RecoveryDeadline, state.HasRecoveryMarks = fib.Deadline{}, false
		}
	})
}

func (n *neighbor) Flush(family route.Family, _ string) {
	n.waitForSweep(family)
	// A successor drops the deadlines of a family that is down, and one that has expired must hide the routes until they are removed.
	n.publish(family, func(state *fib.NeighborFamily) {
		now := time.Now()
		state.Up = state.Up && (state.StaleDeadline.HasExpired(now) && !state.HasStaleMarks || state.RecoveryDeadline.HasExpired(now))
	})
	endedID := n.getConnectionID()
	n.runSweep(family, func() {
		if !failpoint.IsEnabled("keep-stale-routes") {
			n.flushPaths(family)
		}
	})
	n.markFinished(family)
	n.finishSweep(family, func(state *fib.NeighborFamily) {
		*state = fib.NeighborFamily{Up: state.Up && n.connectionID != endedID && n.negotiated.Families[family]}
	})
}

// sweepUnresolved removes what the neighbor has not resent.
func (n *neighbor) sweepUnresolved(family route.Family) {
	switch {
	case failpoint.IsEnabled("skip-recovery-sweep"):
	case n.routes.GetCounters().Families[family].Stale == 0:
		n.routes.SweepStale(family) // It changes no path, so it needs no record.
	default:
		n.changePaths(replication.RecordSweepStale, family, nil)
	}
	n.markFinished(family)
}

func (n *neighbor) markFinished(family route.Family) {
	n.mutex.Lock()
	n.finished[family] = true
	n.reportRouteState()
	n.mutex.Unlock()
	n.active.takeover.changed.Notify()
}

func (n *neighbor) allowEndOfRIB(family route.Family) {
	n.mutex.Lock()
	stream, isNegotiated := n.stream, n.negotiated.Families[family]
	n.mutex.Unlock()
	if isNegotiated && !failpoint.IsEnabled("omit-end-of-rib") {
		n.allowEndOfRIBAfterLateInput(stream, family)
	}
}
