package checker

import (
	"cmp"
	"slices"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

const (
	// detectionTime bounds how long a router takes to notice a silent process: the
	// heartbeat timeout of 1 s and a margin.
	detectionTime = 1500 * time.Millisecond
	// connectionHoldTime is how long a card under nonstop routing keeps its
	// connections without a processor.
	connectionHoldTime = time.Second
	// timerTolerance covers the difference between the times at which two
	// processes see one connection close, and the delay of a fault's injection.
	timerTolerance  = 250 * time.Millisecond
	maxStallTimeout = 10 * time.Second
)

// timeline says what the network should contain at each time. It is derived from
// the faults and from what the emulated neighbors did. A router's own status
// only ends the uncertainty about a session with another router.
type timeline struct {
	record  *record.Record
	network *model.Network
	// routers is indexed by topology.Router.Index, and sessions by model.Session.ID.
	routers  []*routerHistory
	sessions []*sessionHistory
	// deferrals are the restarts during which a change need not take effect.
	deferrals        intervalSet
	expiries         []expiry
	reconfigurations []reconfiguration
	// convergences are the periods from the lab's finding that the network had
	// converged until the end of the dumps that followed.
	convergences intervalSet
	// igpChanges are the periods in which the topology of the IGP may change, and
	// igpDeferrals those in which a router may be unable to follow it.
	igpChanges, igpDeferrals intervalSet
	// stalls and overflows are those of the probe processes, by machine.
	stalls, overflows []intervalSet
	// starvations are, by machine, the periods in which a fault takes CPU time from the routers.
	starvations []intervalSet
}

type routerHistory struct {
	*topology.Router
	// sessions lists the BGP sessions, and circuits the ports that run IS-IS instead.
	sessions, circuits []*sessionHistory
	faults             []record.Fault
	statuses           []record.Status
	restarts           []restart
	recoverySteps      []record.RecoveryStep
	// forcedSelections are the periods just before a deadline, in which a
	// recovery selects without waiting for any table.
	forcedSelections intervalSet
	// lspCommits are the periods of the commits that change a metric or the overload bit.
	lspCommits intervalSet
	// cardOutages are, by slot, the periods in which a card's table may be out of date.
	cardOutages []intervalSet
}

// restart is a Takeover or a ControlOutage.
type restart struct {
	record.Fault
	// detectedAt is the latest time at which the router can have detected the
	// failure, and lostAt the latest at which the grace period can have started.
	detectedAt, lostAt record.Time
	// settledAt is when the last pending marker was sent or the grace period
	// ended. If every connection continued, it equals detectedAt.
	settledAt record.Time
}

type sessionHistory struct {
	*model.Session
	router *routerHistory
	// routes is the availability of the routes that the router has from the
	// session, and port that of the link.
	routes [route.FamilyCount]availability
	port   availability
	// disruptions are the periods in which a fault may reset the session, and
	// linkFaults those in which one may also fail BFD.
	disruptions, linkFaults intervalSet
	// retentions are the periods in which the router may hold stale routes of the session.
	retentions [route.FamilyCount]intervalSet
	// interruptedResends is in time order.
	interruptedResends [route.FamilyCount][]interruptedResend

	// The remaining fields describe an emulated neighbor.
	events          []record.SessionEvent
	bfdEvents       []record.BFDEvent
	behaviorChanges []record.Fault
	// lagging are the periods in which its copy of the router's table may be out
	// of date, and incomplete those in which the copy lacks routes.
	lagging, incomplete [route.FamilyCount]intervalSet
}

// availability describes something that is up, except in these periods.
type availability struct {
	// possiblyDown includes certainlyDown.
	possiblyDown, certainlyDown intervalSet
}

// expiry is a grace period that ended before the session's End-of-RIB.
type expiry struct {
	session  *sessionHistory
	deadline record.Time
}

type reconfiguration struct {
	interval
	router *routerHistory
	config *config.Router
}

func newTimeline(saved *record.Record) (*timeline, error) {
	machineCount := saved.Topology.File.GetMachineCount()
	t := &timeline{
		record: saved, network: model.NewNetwork(saved.Topology, saved.Universe),
		stalls: make([]intervalSet, machineCount), overflows: make([]intervalSet, machineCount), starvations: make([]intervalSet, machineCount),
	}
	t.network.AcceptsInvalidRoutes = saved.AcceptedInvalidRoutes()
	for _, router := range saved.Topology.Routers {
		t.routers = append(t.routers, &routerHistory{Router: router, cardOutages: make([]intervalSet, router.Config.Chassis.CardCount)})
	}
	for _, session := range t.network.Sessions {
		history := &sessionHistory{Session: session, router: t.routers[session.Router.Index]}
		t.sessions = append(t.sessions, history)
		if session.Kind.HasSession() {
			history.router.sessions = append(history.router.sessions, history)
		} else {
			history.router.circuits = append(history.router.circuits, history)
		}
	}
	t.distributeEvents()
	if err := t.addReconfigurations(); err != nil {
		return nil, err
	}
	for _, fault := range sortByTime(saved.Faults, func(fault record.Fault) record.Time { return fault.Start }) {
		if err := t.addFault(fault); err != nil {
			return nil, err
		}
	}
	for index, change := range t.reconfigurations {
		t.addLimitFaults(change, t.reconfigurations[index+1:])
	}
	t.addIGPHistory()
	for _, session := range t.sessions {
		if session.Neighbor != nil {
			t.addNeighborHistory(session)
		} else if session.Kind.HasSession() {
			t.addLinkHistory(session)
		}
	}
	for _, router := range t.routers {
		t.addRouterDeferrals(router)
	}
	t.expiries = sortByTime(t.expiries, func(expired expiry) record.Time { return expired.deadline })
	return t, nil
}

func (r *routerHistory) listSessionsAndCircuits() []*sessionHistory {
	return slices.Concat(r.sessions, r.circuits)
}

// sortByTime returns a copy of events in stable time order.
func sortByTime[Event any](events []Event, getTime func(Event) record.Time) []Event {
	return slices.SortedStableFunc(slices.Values(events), func(left, right Event) int { return cmp.Compare(getTime(left), getTime(right)) })
}

func (t *timeline) getRouter(name string) *routerHistory {
	return t.routers[t.record.Topology.GetRouter(name).Index]
}

func (t *timeline) getGracePeriod() time.Duration { return t.record.Topology.GracePeriod }

func (t *timeline) getTimeUncertainty() time.Duration {
	return t.record.ClockUncertainty + record.ColumnResolution
}

// findConvergence returns the first convergence that began at or after start. It
// starts at maxTime if there is none.
func (t *timeline) findConvergence(start record.Time) interval {
	for _, converged := range t.convergences[t.convergences.search(start):] {
		if converged.start >= start {
			return converged
		}
	}
	return newInstant(maxTime)
}

func (t *timeline) distributeEvents() {
	for _, event := range sortByTime(t.record.SessionEvents, func(event record.SessionEvent) record.Time { return event.Time }) {
		t.sessions[event.Neighbor].events = append(t.sessions[event.Neighbor].events, event)
	}
	for _, event := range t.record.BFDEvents {
		t.sessions[event.Neighbor].bfdEvents = append(t.sessions[event.Neighbor].bfdEvents, event)
	}
	for _, status := range t.record.Statuses {
		router := t.getRouter(status.Router)
		router.statuses = append(router.statuses, status)
	}
	for _, dump := range t.record.Dumps {
		if dump.SettleTime > 0 {
			t.convergences.add(dump.Start.Add(-dump.SettleTime-t.getTimeUncertainty())-1, dump.End)
		}
	}
	for _, step := range t.record.RecoverySteps {
		router := t.getRouter(step.Router)
		router.recoverySteps = append(router.recoverySteps, step)
	}
	for _, stall := range sortByTime(t.record.Stalls, func(stall record.Stall) record.Time { return stall.Start }) {
		t.stalls[stall.Machine].add(stall.Start, stall.End)
		if stall.Overflowed {
			t.overflows[stall.Machine].add(stall.Start, stall.End)
		}
	}
}

// newRestart times the detection of a fault of the active processor.
func (r *routerHistory) newRestart(fault record.Fault) restart {
	created := restart{Fault: fault, lostAt: fault.Start.Add(detectionTime)}
	if fault.Kind == record.ControlOutage && r.hasNonstopRoutingAt(fault.Start) {
		created.lostAt = created.lostAt.Add(connectionHoldTime)
	}
	for _, session := range r.sessions {
		created.lostAt = min(created.lostAt, session.findEventTime(emulator.ConnectionLost, fault.Start))
	}
	created.detectedAt = min(created.lostAt, r.findNewEpoch(fault.Start))
	return created
}

// findRestart returns the first restart that began within window, or nil.
func (r *routerHistory) findRestart(window interval) *restart {
	for index := range r.restarts {
		if window.contains(newInstant(r.restarts[index].Start)) {
			return &r.restarts[index]
		}
	}
	return nil
}

// hasLostProcessorAt reports whether a fault of the active processor explains a connection loss at instant.
func (r *routerHistory) hasLostProcessorAt(instant record.Time) bool {
	return len(r.listProcessorFaults(interval{instant.Add(-convergenceLimit), instant})) > 0
}

// listProcessorFaults returns the faults of the active processor that began within window.
func (r *routerHistory) listProcessorFaults(window interval) (faults []record.Fault) {
	for _, fault := range r.faults {
		if fault.Kind.FailsActiveProcessor() && window.contains(newInstant(fault.Start)) {
			faults = append(faults, fault)
		}
	}
	return faults
}

// addRouterDeferrals lets changes wait for the end of each recovery of a router.
func (t *timeline) addRouterDeferrals(router *routerHistory) {
	for index := range router.restarts {
		restart := &router.restarts[index]
		restart.settledAt = restart.detectedAt
		for _, session := range router.sessions {
			for _, retentions := range session.retentions {
				if retention, found := retentions.find(interval{restart.Start, restart.lostAt.Add(timerTolerance)}); found {
					restart.settledAt = max(restart.settledAt, retention.end)
					if forced, found := router.forcedSelections.find(retention); found && forced.start < retention.start.Add(detectionTime) {
						session.addPossibleLoss(max(forced.start, retention.start), retention.end)
					}
				}
			}
		}
		t.deferrals.add(restart.Start, restart.settledAt)
	}
	for _, fault := range router.faults {
		if fault.Kind != record.Degradation || fault.End == 0 || fault.Port != "" {
			continue
		}
		for _, session := range router.sessions {
			if loss, found := session.routes[route.IPv4].possiblyDown.find(newInstant(fault.End)); found {
				t.deferrals.add(fault.Start, min(loss.end, fault.End.Add(t.getGracePeriod())))
			}
		}
	}
}

// getSelectionMargin returns how long before deadline the router may replace
// the routes of a session that it lost at lostAt.
func (t *timeline) getSelectionMargin(router *routerHistory, lostAt, deadline record.Time) time.Duration {
	restart := router.findRestart(interval{lostAt.Add(-convergenceLimit), deadline})
	if restart == nil {
		return timerTolerance
	}
	margin := timerTolerance
	if router.hasNonstopRoutingAt(restart.Start) { // The cards start the grace period before they close a connection.
		margin += min(connectionHoldTime, max(lostAt.Sub(restart.Start), 0))
	}
	if restart.Kind == record.ControlOutage && cmp.Or(restart.End, maxTime) > deadline {
		return margin
	}
	return margin + t.getStallTimeout()
}

// getStallTimeout returns how long a restarter waits for a transfer that makes no
// progress, and also how long before its deadline it stops waiting for markers.
func (t *timeline) getStallTimeout() time.Duration { return min(maxStallTimeout, t.getGracePeriod()/4) }

// getEventsFrom returns the events at or after start.
func (s *sessionHistory) getEventsFrom(start record.Time) []record.SessionEvent {
	index, _ := slices.BinarySearchFunc(s.events, start, func(event record.SessionEvent, start record.Time) int { return cmp.Compare(event.Time, start) })
	return s.events[index:]
}

// findEventTime returns the time of the first event of kind at or after start, or maxTime.
func (s *sessionHistory) findEventTime(kind emulator.EventKind, start record.Time) record.Time {
	for _, event := range s.getEventsFrom(start) {
		if event.Kind == kind {
			return event.Time
		}
	}
	return maxTime
}

// visitBehaviors calls visit for each behavior of the emulated neighbor, with the period in which it had it.
func (s *sessionHistory) visitBehaviors(visit func(workload.Behavior, interval)) {
	current := record.Fault{Start: minTime, Behavior: s.Neighbor.Behavior}
	for _, next := range append(slices.Clip(s.behaviorChanges), record.Fault{Start: maxTime}) {
		visit(current.Behavior, interval{current.Start, next.Start})
		current = next
	}
}

// findBehaviorPeriods returns the periods in which the emulated neighbor's behavior satisfies condition.
func (s *sessionHistory) findBehaviorPeriods(condition func(workload.Behavior) bool) (periods intervalSet) {
	s.visitBehaviors(func(behavior workload.Behavior, period interval) {
		if condition(behavior) {
			periods.add(period.start, period.end)
		}
	})
	return periods
}
