package processor

import (
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/recovery"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

// observationInterval is how often a takeover samples the progress of transfers.
const observationInterval = 20 * time.Millisecond

// backupCheckInterval separates the passes that remove withdrawn backups. A recovery that is shorter needs none.
const backupCheckInterval = time.Second

// takeover drives the recovery machines of one epoch and records their progress.
type takeover struct {
	active    *active
	startTime time.Time
	// changed is signaled when a neighbor connects or finishes.
	changed  wait.Signal
	complete [route.FamilyCount]atomic.Bool
	// converged is closed once the cards hold the result of the recovery.
	converged chan struct{}
	// lastEstablishedAt is kept by the sessions, which connect before run starts.
	lastEstablishedAt atomic.Pointer[time.Time]
	// defersAdvertisement is set by deferAdvertisement.
	defersAdvertisement atomic.Bool
	// machines are set by begin and then belong to run.
	machines [route.FamilyCount]*recovery.Machine
	// lateInputs is set by begin, before any End-of-RIB is allowed.
	lateInputs map[netip.Addr]*rib.LateInput
	// markedRestarts and backupCheckCount belong to run.
	markedRestarts   map[neighborRestart]bool
	backupCheckCount int

	mutex  sync.Mutex
	status api.Recovery
	owed   [route.FamilyCount][]api.PendingEndOfRIB
}

func newTakeover(a *active) *takeover {
	t := &takeover{active: a, startTime: time.Now(), changed: wait.NewSignal(), converged: make(chan struct{}), status: api.Recovery{InProgress: true, StartedAt: time.Now()}}
	t.markedRestarts = map[neighborRestart]bool{}
	t.recordEvent(api.EventEpochWon)
	return t
}

// begin derives the owed markers from what the neighbors adopted from the cards.
func (t *takeover) begin(inherited inheritance) {
	snapshot := inherited.snapshot
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastEstablishedAt.Store(new(time.Now()))
	current := t.active.topology.Load()
	t.lateInputs = inherited.listLateInputs()
	for _, family := range route.Families {
		var owed []recovery.Pending
		for _, neighbor := range current.neighbors {
			if !neighbor.adopted.Up[family] {
				continue
			}
			deadline := snapshot.Directory.Neighbors[neighbor.source].Families[family].RecoveryDeadline.Time
			owed = append(owed, recovery.Pending{Source: neighbor.source, Deadline: deadline, HasPaths: neighbor.hasAdoptedPaths[family]})
			t.owed[family] = append(t.owed[family], api.PendingEndOfRIB{Neighbor: neighbor.address, Family: family})
			if !t.status.Graceful || deadline.Before(t.status.Deadline) {
				t.status.Graceful, t.status.Deadline = true, deadline
			}
		}
		t.machines[family] = recovery.NewMachine(time.Now(), current.config.BGP.GracePeriod, owed)
	}
	t.status.Graceful = t.status.Graceful || len(inherited.continued) > 0
	switch {
	case t.status.Graceful:
	case snapshot.Position.Epoch.IsZero():
		t.status.Reason = "cold start: no card has a FIB"
	case !current.config.hasGracefulRestart():
		t.status.Reason = "graceful restart is disabled"
	default:
		t.status.Reason = "the grace period has expired, or no session was up"
	}
	t.active.logger.Info("recovery started", "graceful", t.status.Graceful, "continued_session_count", len(inherited.continued), "reason", t.status.Reason)
}

// run returns when every neighbor has been sent End-of-RIB or the epoch ends.
func (t *takeover) run() {
	ticker := time.NewTicker(observationInterval)
	defer ticker.Stop()
	waitUntil := func(condition func() bool) bool {
		for !condition() {
			select {
			case <-t.changed:
			case <-ticker.C:
			case <-t.active.ctx.Done():
				return false
			}
		}
		return true
	}
	t.recordSessions()
	t.active.rib.AbandonUnreachableEntries()
	t.active.enforceUnresolvedLimits()
	if !waitUntil(t.stepFamilies) {
		return
	}
	t.recordEvent(api.EventEndOfRIBReceived)
	if t.active.rib.Sync(t.active.ctx) != nil {
		return
	}
	t.recordEvent(api.EventFIBConverged)
	close(t.converged)
	t.recordSessions()
	t.active.node.RecordRecoveryEnd(t.active.epoch)
	t.mutex.Lock()
	t.status.InProgress, t.status.EndedAt = false, time.Now()
	t.active.logger.Info("recovery complete", "seconds", t.status.EndedAt.Sub(t.status.StartedAt).Seconds())
	t.mutex.Unlock()
	if waitUntil(t.hasSentEveryEndOfRIB) {
		t.recordEvent(api.EventEndOfRIBSent)
	}
	if failpoint.IsEnabled("repeat-table-transfer") && t.active.epoch.Counter > 1 {
		t.repeatTransfers()
	}
}

// repeatTransfers breaks the router for a failpoint.
func (t *takeover) repeatTransfers() {
	for count := 0; count < 5 && wait.Sleep(t.active.ctx, 200*time.Millisecond) == nil; count++ {
		for _, neighbor := range t.active.getNeighbors() {
			neighbor.mutex.Lock()
			stream := neighbor.stream
			neighbor.mutex.Unlock()
			for _, family := range route.Families {
				if stream != nil {
					stream.Refresh(family)
				}
			}
		}
	}
}

// recordSessions adds the outcome for each session to the history of switchovers.
// Until a neighbor has reconnected, its previous capabilities decide.
func (t *takeover) recordSessions() {
	var sessions redundancy.TakeoverSessions
	current := t.active.topology.Load()
	for _, configured := range current.config.Neighbors {
		switch n := current.neighbors[configured.Address]; {
		case n.continued != nil:
			sessions.Continued = append(sessions.Continued, n.address)
		case n.adopted.Up == route.FamilySet{}:
		case n.peer.GetStatus().Negotiated.GracefulRestart:
			sessions.Restarted = append(sessions.Restarted, n.address)
		default:
			sessions.Reset = append(sessions.Reset, n.address)
		}
	}
	t.active.node.RecordSessions(t.active.epoch, sessions)
}

// stepFamilies reports whether recovery is complete in every family.
func (t *takeover) stepFamilies() bool {
	isConnected := true
	checkCount := int(time.Since(t.startTime) / backupCheckInterval)
	checksBackups := checkCount > t.backupCheckCount
	t.backupCheckCount = checkCount
	for _, family := range route.Families {
		if t.isComplete(family) {
			continue
		}
		neighbors := map[route.SourceID]*neighbor{}
		var observations []recovery.Observation
		for _, neighbor := range t.active.getNeighbors() {
			observation := neighbor.getObservation(family)
			neighbors[neighbor.source], observations = neighbor, append(observations, observation)
			isConnected = isConnected && (observation.Established || observation.Finished)
		}
		if t.defersAdvertisement.Load() {
			t.machines[family].DeferAdvertisement()
		}
		actions := t.machines[family].Step(time.Now(), observations)
		t.applyActions(family, actions, neighbors)
		t.markUnresentRoutes(family, neighbors)
		exchangeQueries(family, actions, observations, neighbors)
		if checksBackups {
			t.active.rib.RemoveWithdrawnBackups(family)
		}
	}
	if isConnected {
		t.recordEventAt(api.EventSessionsEstablished, *t.lastEstablishedAt.Load())
	}
	return !t.isInProgress()
}

func (t *takeover) applyActions(family route.Family, actions recovery.Actions, neighbors map[route.SourceID]*neighbor) {
	for _, source := range actions.Expired {
		neighbors[source].abandonMarker(family, "the grace period has expired")
	}
	for _, source := range actions.Idle {
		neighbors[source].abandonMarker(family, "the neighbor lacks graceful restart and its transfer is idle")
	}
	if actions.Complete {
		t.active.rib.SelectAll(family)
	} else if actions.SelectAll {
		t.active.rib.SelectResolved(family)
	}
	for _, source := range actions.ReplaceUnresolved {
		neighbors[source].routes.ReplaceUnresolved(family)
	}
	t.active.rib.HoldWithdrawals(family, actions.HoldWithdrawals && !failpoint.IsEnabled("release-withdrawals-early"))
	if actions.Complete {
		// A session that is established after this store allows its own marker.
		t.complete[family].Store(true)
		for _, neighbor := range t.active.getNeighbors() {
			neighbor.allowEndOfRIB(family)
		}
	}
	for _, source := range actions.EndOfRIB {
		neighbors[source].allowEndOfRIB(family)
	}

	stillOwed := map[netip.Addr]bool{}
	for _, owed := range t.machines[family].GetPending() {
		stillOwed[neighbors[owed.Source].address] = true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.owed[family] = slices.DeleteFunc(t.owed[family], func(owed api.PendingEndOfRIB) bool { return !stillOwed[owed.Neighbor] })
}

// exchangeQueries answers each restarting neighbor that still waits for End-of-RIB. One that was sent no R bit asks nothing.
func exchangeQueries(family route.Family, actions recovery.Actions, observations []recovery.Observation, neighbors map[route.SourceID]*neighbor) {
	for _, observation := range observations {
		n := neighbors[observation.Source]
		if actions.BlocksRestart(observation) && n.adopted.Up != (route.FamilySet{}) && !n.lacksRestartBit.Load() {
			n.routes.AnswerQueries(family)
		} else {
			n.routes.IgnoreQueries(family)
		}
	}
	for _, source := range actions.Query {
		neighbors[source].routes.QueryUnresolved(family)
	}
}

func (t *takeover) hasSentEveryEndOfRIB() bool {
	for _, neighbor := range t.active.getNeighbors() {
		status := neighbor.peer.GetStatus()
		for _, family := range status.Families {
			if status.State == session.StateEstablished && family.Up && !family.EndOfRIBSent {
				return false
			}
		}
	}
	return true
}

func (t *takeover) isComplete(family route.Family) bool { return t.complete[family].Load() }

func (t *takeover) isInProgress() bool { return !t.isComplete(route.IPv4) || !t.isComplete(route.IPv6) }

// hasEnded reports whether the recovery has converged. It does not wait for the RIB.
func (t *takeover) hasEnded() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.status.InProgress
}

func (t *takeover) recordEvent(name string) { t.recordEventAt(name, time.Now()) }

// recordEventAt adds name to the timeline unless it is there already.
func (t *takeover) recordEventAt(name string, eventTime time.Time) {
	if failpoint.Available {
		failpoint.CrashIfEnabled("takeover-" + strings.ReplaceAll(name, "_", "-"))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, found := t.status.GetEventTime(name); !found {
		t.status.Timeline = append(t.status.Timeline, api.TimelineEvent{Name: name, Time: eventTime})
	}
}

func (t *takeover) getStatus() *api.Recovery {
	t.mutex.Lock()
	status := t.status
	status.Timeline, status.Pending = slices.Clone(status.Timeline), slices.Concat(t.owed[:]...)
	t.mutex.Unlock()
	for _, family := range route.Families {
		status.UnresolvedCount += t.active.rib.GetCounters(family).Unresolved
	}
	return &status
}

func (n *neighbor) getObservation(family route.Family) recovery.Observation {
	isImporting := n.peer.IsImporting() // The counters then include every import that has finished.
	status, families := n.peer.GetStatus(), n.routes.GetCounters().Families
	counters, other := families[family], families[route.FamilyCount-1-family]
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return recovery.Observation{
		Source:           n.source,
		Finished:         n.finished[family],
		Established:      status.State == session.StateEstablished && n.negotiated.Families[family],
		SendsEndOfRIB:    n.negotiated.GracefulRestart,
		Restarting:       n.negotiated.Open.GracefulRestart.Restarted,
		ReceivedCount:    counters.Received - counters.Stale,
		UnresolvedCount:  counters.Unresolved,
		OtherFamilyCount: other.Received - other.Stale,
		IsImporting:      isImporting,
		Speaker:          recovery.Speaker{AS: n.negotiated.Open.AS, RouterID: n.negotiated.Open.RouterID},
	}
}

// abandonMarker stops waiting for the neighbor's End-of-RIB.
func (n *neighbor) abandonMarker(family route.Family, reason string) {
	n.active.logger.Warn("End-of-RIB is missing", "neighbor", n.address, "family", family, "reason", reason)
	n.announceSweeps(route.NewFamilySet(family))
	n.sweepUnresolved(family)
	n.routes.RemoveLoadedBackups(family)
	go n.publishWhenInstalled(family, func(state *fib.NeighborFamily) {
		state.RecoveryDeadline, state.HasRecoveryMarks = fib.Deadline{}, false
	})
}
