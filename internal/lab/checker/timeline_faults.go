package checker

import (
	"cmp"
	"fmt"
	"slices"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/lab/record"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func (t *timeline) addReconfigurations() error {
	current := t.network.GetInitialState().Configs
	for _, change := range sortByTime(t.record.Reconfigurations, func(change record.Reconfiguration) record.Time { return change.Start }) {
		after, err := config.ParseCommitted(change.Router, []byte(change.ConfigText))
		if err != nil {
			return fmt.Errorf("recorded config: %w", err)
		}
		router := t.getRouter(change.Router)
		for _, session := range router.sessions {
			if resetsSession(current[router.Index], after, session) {
				t.addLinkFault(session, interval{change.Start, change.End}, maxTime)
			}
		}
		t.addIGPReconfiguration(router, current[router.Index], after, interval{change.Start, change.End})
		current[router.Index] = after
		t.reconfigurations = append(t.reconfigurations, reconfiguration{interval{change.Start, change.End}, router, after})
	}
	return nil
}

func getErrorCode(event record.SessionEvent) bgp.ErrorCode {
	return bgp.ErrorCode(event.Code)<<8 | bgp.ErrorCode(event.Subcode)
}

// resetsSession reports whether a commit starts, stops or resets session.
func resetsSession(before, after *config.Router, session *sessionHistory) bool {
	isOnPort := func(neighbor config.Neighbor) bool {
		return session.Router.GetSessionName(neighbor.Port, neighbor.Address) == session.Port
	}
	index := slices.IndexFunc(before.Neighbors, isOnPort)
	if index < 0 {
		return slices.ContainsFunc(after.Neighbors, isOnPort)
	}
	neighbor := before.Neighbors[index]
	return !slices.ContainsFunc(after.Neighbors, isOnPort) || isEnabled(before, neighbor.Port) != isEnabled(after, neighbor.Port) ||
		config.GetResetReason(before, after, neighbor.Address) != ""
}

func isEnabled(settings *config.Router, name string) bool {
	port := settings.FindPort(name)
	return port != nil && !port.Disabled
}

func (t *timeline) addFault(fault record.Fault) error {
	router, period := t.getRouter(fault.Router), interval{fault.Start, cmp.Or(fault.End, maxTime)}
	router.faults = append(router.faults, fault)
	if fault.StarvesCPU {
		t.starvations[router.Machine].add(period.start, period.end)
	}
	switch fault.Kind {
	case record.Takeover, record.ControlOutage:
		if router.keptEpoch(fault.Start) {
			t.addInterruption(router, interval{fault.Start, t.findRestoration(max(fault.Start, fault.End))})
			break
		}
		router.restarts = append(router.restarts, router.newRestart(fault))
	case record.CardOutage, record.RouterOutage:
		t.addCardOutages(router, fault, period)
	case record.Degradation:
		t.addDegradation(router, fault, period)
	case record.LinkCut, record.NeighborFault, record.BehaviorChange:
		found := t.network.FindSession(router.Router, fault.Port)
		if found == nil {
			return fmt.Errorf("fault %q names port %q, which router %s lacks", fault.Kind, fault.Port, fault.Router)
		}
		t.addSessionFault(t.sessions[found.ID], fault, period)
	case record.StandbyOutage, record.Redundant:
	default:
		return fmt.Errorf("fault kind %q is unknown", fault.Kind)
	}
	return nil
}

// findRestoration returns when every process has noticed a fault and its repair at repairedAt.
func (t *timeline) findRestoration(repairedAt record.Time) record.Time {
	return min(repairedAt.Add(detectionTime), t.findConvergence(repairedAt).start)
}

// addInterruption adds a pause or isolation of the active processor that ended
// before a takeover. Some cards may have closed their connections by then.
func (t *timeline) addInterruption(router *routerHistory, period interval) {
	t.deferrals.add(period.start, period.end)
	for _, session := range router.sessions {
		for _, end := range t.getEnds(session) {
			for family := range end.retentions {
				end.retentions[family].add(period.start, period.end)
			}
		}
	}
}

func (t *timeline) addCardOutages(router *routerHistory, fault record.Fault, period interval) {
	isAffected := func(slot int) bool { return fault.Kind != record.CardOutage || slot == fault.Card }
	for slot := range router.cardOutages {
		if isAffected(slot) {
			router.cardOutages[slot].add(period.start, period.end)
		}
	}
	for _, session := range router.listSessionsAndCircuits() {
		switch {
		case session.Kind.HasPort() && !isAffected(session.Card):
		case session.Kind.HasPort():
			t.addLinkFault(session, period, fault.Start.Add(detectionTime))
		case fault.Kind == record.RouterOutage: // addPartitions finds when the other end must give the session up.
			t.addLinkFault(session, period, maxTime)
		case !t.hasRouterOutageAt(router, fault.Start) && t.mayUseCard(session, fault, isAffected):
			t.addAnchorOutage(session, fault)
		}
	}
}

// addDegradation lets the sessions that fault concerns be down during period.
func (t *timeline) addDegradation(router *routerHistory, fault record.Fault, period interval) {
	if fault.Port == "" {
		for slot := range router.cardOutages {
			router.cardOutages[slot].add(period.start, period.end)
		}
	}
	if fault.IsConfined { // An impaired process may delay the changes of any session.
		t.deferrals.add(period.start, t.findRestoration(period.end))
	}
	concurrent := t.listConcurrentFaults(fault)
	for _, session := range router.listSessionsAndCircuits() {
		isImpaired := func(slot int) bool { return fault.ImpairedCards.Contains(fabric.CardMember(slot)) }
		if mayTakeDown(fault, concurrent, session) || fault.Port == "" && t.mayUseCard(session, fault, isImpaired) {
			t.addLinkFault(session, period, maxTime)
		}
	}
}

// listConcurrentFaults returns the other faults of the router of fault that overlap it.
func (t *timeline) listConcurrentFaults(fault record.Fault) (concurrent []record.Fault) {
	for _, other := range t.record.Faults {
		if other.Router == fault.Router && other != fault && getFaultPeriod(other).intersects(getFaultPeriod(fault)) {
			concurrent = append(concurrent, other)
		}
	}
	return concurrent
}

// getFaultPeriod includes the time in which the router has yet to notice the repair.
func getFaultPeriod(fault record.Fault) interval {
	end := cmp.Or(fault.End, maxTime)
	if fault.Kind == record.Takeover || fault.Kind == record.NeighborFault {
		end = max(fault.Start, fault.End)
	}
	return interval{fault.Start, end.Add(detectionTime)}
}

// mayTakeDown reports whether degradation, together with the concurrent faults, can keep session down although its card works.
func mayTakeDown(degradation record.Fault, concurrent []record.Fault, session *sessionHistory) bool {
	if degradation.Port != "" {
		return degradation.Port == session.Port
	}
	// The processes that remain must be a majority, even without the standby.
	cardCount, impaired := session.Router.Config.Chassis.CardCount, degradation.ImpairedCards
	hasMajority := 2*(1+cardCount-impaired.Len()) > fabric.ProcessorCount+cardCount
	if !degradation.IsConfined || impaired != 0 && !hasMajority {
		return true
	}
	return slices.ContainsFunc(concurrent, func(other record.Fault) bool {
		switch {
		case other.Port != "": // An impaired processor may be unable to restore the session.
			return impaired == 0 && other.Port == session.Port
		case other.IsConfined && other.ImpairedCards != 0 && other.ImpairedCards&^impaired == 0:
			return false
		case other.Kind == record.Redundant || other.Kind == record.StandbyOutage: // It may also have no successor.
			return impaired == 0
		}
		return !other.IsResignation
	})
}

func (t *timeline) addSessionFault(session *sessionHistory, fault record.Fault, period interval) {
	switch {
	case fault.Kind == record.BehaviorChange:
		session.behaviorChanges = append(session.behaviorChanges, fault)
	case fault.Kind == record.NeighborFault:
		t.addReset(session, interval{fault.Start, max(fault.Start, fault.End)})
	case session.Neighbor != nil && session.Neighbor.BFDDisabled:
		t.addLinkFault(session, period, maxTime)
	default:
		t.addLinkFault(session, period, fault.Start.Add(timerTolerance))
	}
}

// getEnds returns session and, on a link between routers, the other end.
func (t *timeline) getEnds(session *sessionHistory) []*sessionHistory {
	if session.Reverse == nil {
		return []*sessionHistory{session}
	}
	return []*sessionHistory{session, t.sessions[session.Reverse.ID]}
}

// addLinkFault is addPortOutage for an outage that the lab injected.
func (t *timeline) addLinkFault(session *sessionHistory, period interval, detectedAt record.Time) {
	t.addPortOutage(session, period, detectedAt)
	for _, end := range t.getEnds(session) {
		end.linkFaults.add(period.start, period.end.Add(detectionTime))
	}
}

// addPortOutage makes a link possibly down during period, and certainly down from detectedAt on.
func (t *timeline) addPortOutage(session *sessionHistory, period interval, detectedAt record.Time) {
	restoredAt := t.addReset(session, period)
	for _, end := range t.getEnds(session) {
		for _, affected := range []*availability{&end.port, &end.routes[route.IPv4], &end.routes[route.IPv6]} {
			affected.possiblyDown.add(period.start, restoredAt)
			if detectedAt < period.end {
				affected.certainlyDown.add(detectedAt, period.end)
			}
		}
	}
}

// addReset allows a session to reset because of something that lasted for period,
// and returns when that allowance ends. For an emulated neighbor, its events
// then show what happened to its routes.
func (t *timeline) addReset(session *sessionHistory, period interval) (restoredAt record.Time) {
	restoredAt = t.findRestoration(period.end)
	if session.Reverse != nil {
		restoredAt = t.findSynchronization(session, restoredAt)
	}
	for _, end := range t.getEnds(session) {
		end.disruptions.add(period.start, restoredAt)
		if session.Reverse != nil {
			end.addPossibleLoss(period.start, restoredAt)
		}
	}
	return restoredAt
}

func (s *sessionHistory) addPossibleLoss(start, end record.Time) {
	for family := range s.routes {
		s.routes[family].possiblyDown.add(start, end)
	}
}
