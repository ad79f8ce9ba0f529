package checker

import (
	"cmp"
	"slices"

	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// maxCombinationCount bounds the combinations of variants that isAlwaysAdvertised evaluates.
const maxCombinationCount = 64

var deletionCauses = map[emulator.RouteAction]string{emulator.RouteWithdrawn: "a withdrawal", emulator.RouteSwept: "the sweep at End-of-RIB"}

// selectNeighbors finds the emulated neighbors that must have the router's current table.
func (c *dumpCheck) selectNeighbors() {
	for index := range c.dump.Neighbors {
		table := &c.dump.Neighbors[index]
		session := c.sessions[table.Neighbor]
		if table.WrongNextHopCount > 0 {
			c.addMeasurement(WrongRouteCount, 1)
			c.advertisements.addViolation(c.dump.Start, "%s received %d UPDATEs with a wrong next hop", session, table.WrongNextHopCount)
		}
		for _, family := range route.Families {
			if session.Neighbor.Families[family] && !session.lagging[family].intersects(c.view.window) &&
				!session.port.possiblyDown.intersects(c.view.window) {
				c.neighbors[family] = append(c.neighbors[family], table)
				c.advertisements.isExercised.Store(true)
			}
		}
	}
}

func (c *dumpCheck) checkAdvertisement(table *record.NeighborTable, destination model.Destination, expected expectation) {
	session := c.sessions[table.Neighbor]
	var isHeld bool
	if destination.IsForeign() {
		_, isHeld = table.Foreign[destination.Prefix.NetIP()]
	} else {
		isHeld = table.Holds(destination.Index / c.dump.Stride)
	}
	if isAdvertised, isCertain := expected.isAdvertised(session.Neighbor); isCertain && isAdvertised != isHeld {
		c.addWrongRoute(session, expected, "%s holds %s: %t, expected %t", session, destination.Prefix, isHeld, isAdvertised)
	}
	c.checkAttributes(table, destination, expected)
}

// checkAttributes compares the digest of a route, if the neighbor stores one.
func (c *dumpCheck) checkAttributes(table *record.NeighborTable, destination model.Destination, expected expectation) {
	var digest workload.Digest
	if destination.IsForeign() {
		digest = table.Foreign[destination.Prefix.NetIP()]
	} else if destination.Index%table.DigestStride == table.DigestOffset {
		digest = table.Digests[destination.Index/table.DigestStride]
	}
	if digest == 0 {
		return
	}
	session := c.sessions[table.Neighbor]
	if sent := expected.getAdvertisement(session.Neighbor); sent != nil && sent.Digest() != digest {
		c.addWrongRoute(session, expected, "%s holds %s with other attributes than %+v", session, destination.Prefix, *sent)
	}
}

// checkUnsampledAttributes covers the stored digests of a prefix whose index is a
// multiple of the dump's stride, which a sample with an offset lacks.
func (c *dumpCheck) checkUnsampledAttributes(destination model.Destination) {
	for _, table := range c.neighbors[destination.Prefix.Family] {
		if destination.Index%table.DigestStride != table.DigestOffset {
			continue
		}
		if expected := c.getExpectation(c.view, c.router.Router, destination); expected != nil {
			c.checkAttributes(table, destination, expected)
		}
	}
}

func (c *dumpCheck) addWrongRoute(session *sessionHistory, expected expectation, format string, arguments ...any) {
	c.addMeasurement(WrongRouteCount, 1)
	c.attributeRoute(expected, session.Router, c.dump.Start, session.Session)
	c.advertisements.addViolation(c.dump.Start, format, arguments...)
}

// checkRouteEvents requires a change in the network behind every withdrawal,
// sweep and UPDATE that an emulated neighbor logged.
func (c *checker) checkRouteEvents() {
	// The events of one prefix share its solution while that is in the model's cache.
	events := slices.DeleteFunc(slices.Clone(c.record.RouteEvents), func(event record.RouteEvent) bool { return event.Time <= c.coldStartEnd })
	slices.SortFunc(events, func(left, right record.RouteEvent) int { return cmp.Compare(left.PrefixIndex, right.PrefixIndex) })
	c.addMeasurement(StableRouteEventCount, 0)
	visitInParallel(events, c.checkRouteEvent)
}

func (c *checker) checkRouteEvent(event record.RouteEvent) {
	session, destination := c.sessions[event.Neighbor], c.network.GetDestination(event.PrefixIndex)
	family, current := destination.Prefix.Family, c.getStepView(getStep(event.Time))
	// checkSessions judges the deletion of a neighbor's whole table.
	if session.incomplete[family].intersects(current.window) || session.port.possiblyDown.intersects(current.window) {
		return
	}
	// An event can have waited for as long as the neighbor did not read.
	if lag, found := session.lagging[family].find(newInstant(current.window.start)); found {
		current = c.getSpanView(getStep(lag.start), getStep(event.Time))
	}
	isDeletion := event.Action == emulator.RouteWithdrawn || event.Action == emulator.RouteSwept
	if c.hasRecentChange(current, destination) {
		if isDeletion && c.isAlwaysAdvertised(current, session, destination) {
			c.addMeasurement(WithdrawnRouteCount, 1)
			c.p2.addViolation(event.Time, "%s lost the route to %s by %s, although it is to have one before and after each change",
				session, destination.Prefix, deletionCauses[event.Action])
		}
		return
	}
	if event.Action == emulator.RouteWithdrawn {
		c.checkExpiryWithdrawal(session, destination, event.Time)
	}
	expected := c.getExpectation(current, session.Router, destination)
	if expected == nil {
		return
	}
	countViolation := func(measurement string) {
		c.attributeRoute(expected, session.Router, event.Time, session.Session)
		c.addMeasurement(measurement, 1)
		if !c.churn.hasChange(destination.Index, interval{c.record.Start, event.Time}) {
			c.addMeasurement(StableRouteEventCount, 1)
		}
	}
	isAdvertised, isCertain := expected.isAdvertised(session.Neighbor)
	switch {
	case !isCertain:
	case event.Action == emulator.RouteRepeated:
		if !session.mayGetRepeatedRoutes(current) {
			countViolation(DuplicateUpdateCount)
			c.advertisements.addViolation(event.Time, "%s received the route that it held for the unchanged prefix %s", session, destination.Prefix)
		}
	case isDeletion && isAdvertised:
		countViolation(WithdrawnRouteCount)
		c.p2.addViolation(event.Time, "%s lost the unchanged route to %s by %s", session, destination.Prefix, deletionCauses[event.Action])
	case !isDeletion && (!isAdvertised || expected.getAdvertisement(session.Neighbor) != nil):
		countViolation(SpuriousUpdateCount)
		c.advertisements.addViolation(event.Time, "%s received a new route for the unchanged prefix %s", session, destination.Prefix)
	}
}

// mayGetRepeatedRoutes reports whether a route refresh, a soft reset or a commit explains
// repeated routes, or the search of several routers for new paths, which can end at the old ones.
func (s *sessionHistory) mayGetRepeatedRoutes(current *view) bool {
	isSoftReset := func(fault record.Fault) bool {
		return fault.ResendsTable && fault.Port == s.Port && current.window.contains(newInstant(fault.Start))
	}
	return len(s.Router.Links) > 0 && len(current.models) > 1 || slices.ContainsFunc(s.router.faults, isSoftReset) ||
		current.hasReconfiguration || s.disruptions.intersects(current.window) || s.findEventTime(emulator.RefreshSent, current.window.start) <= current.window.end
}

// isAlwaysAdvertised reports whether a prefix that changed around a restart is exported
// to session in whichever order the router applies the changes of different neighbors.
func (c *checker) isAlwaysAdvertised(current *view, session *sessionHistory, destination model.Destination) bool {
	// Between routers, the search for a new path can pass through states without any.
	if len(session.Router.Links) > 0 || len(current.models) > 1 || !c.deferrals.intersects(current.window) || c.churn.isIncomplete {
		return false
	}
	// A router releases the withdrawals that it holds once a transfer has stalled.
	for _, other := range session.router.sessions {
		for _, retention := range other.retentions[destination.Prefix.Family] {
			if stalledAt := retention.start.Add(c.getStallTimeout() - timerTolerance); stalledAt < retention.end && (interval{stalledAt, retention.end}).intersects(current.window) {
				return false
			}
		}
	}
	combinations := c.churn.listCombinations(destination.Index, c.getChangeWindow(current), maxCombinationCount)
	return len(combinations) > 0 && !slices.ContainsFunc(combinations, func(overrides []model.Override) bool {
		isAdvertised, _ := expectation{current.models[0].Solve(destination, overrides)}.isAdvertised(session.Neighbor)
		return !isAdvertised
	})
}

// checkExpiryWithdrawal times the withdrawal of a route whose source's grace period
// ended at the neighbor's own router, or at an adjacent one that was restarting.
func (c *checker) checkExpiryWithdrawal(session *sessionHistory, destination model.Destination, instant record.Time) {
	for _, expired := range slices.Backward(c.expiries) {
		egresses := c.listEgresses(session.router, expired)
		if egresses == nil || expired.deadline.Sub(instant) > MaxExpiryLead {
			continue
		}
		// A neighbor whose own table is still arriving gets a withdrawal for each route that it wins.
		deadline := c.findRouteDeadline(expired, destination)
		elapsed := interval{min(deadline, instant), instant}
		if c.hasInjection(elapsed) || session.routes[destination.Prefix.Family].possiblyDown.intersects(elapsed) {
			return
		}
		before := c.getStepView(getStep(expired.deadline.Add(-c.getGracePeriod()/2 - connectionHoldTime)))
		expected := c.getExpectation(before, session.Router, destination)
		if expected == nil || expected.getAdvertisement(session.Neighbor) == nil || c.churn.hasChange(destination.Index, interval{before.window.start, instant}) ||
			slices.ContainsFunc(egresses, func(egress *model.Session) bool { return expected[0].GetRoute(egress.Router).Egress != egress }) {
			continue
		}
		delay := max(instant.Sub(deadline), record.ColumnResolution)
		c.raiseMeasurement(ExpiryWithdrawalTime, delay.Seconds())
		if delay > withdrawalLimit+c.record.ClockUncertainty {
			c.p2.addViolation(instant, "%s was sent the withdrawal of %s %s after the grace period of %s ended", session, destination.Prefix, delay, expired.session)
		}
		return
	}
}

// findRouteDeadline returns expired.deadline, or a later one if the route to destination
// was resent in that grace period and then became stale again in a takeover.
func (c *checker) findRouteDeadline(expired expiry, destination model.Destination) record.Time {
	retention := interval{expired.deadline.Add(-c.getGracePeriod()), expired.deadline}
	for _, resend := range slices.Backward(expired.session.interruptedResends[destination.Prefix.Family]) {
		if retention.contains(newInstant(resend.connection.end)) &&
			(resend.getIndexes == nil || resend.getIndexes().Has(destination.Index) || c.churn.hasChange(destination.Index, resend.connection)) {
			return resend.connection.end.Add(c.getGracePeriod())
		}
	}
	return expired.deadline
}

// listEgresses returns the sessions by which router reaches that of expired, itself
// included, or nil if P2 does not bound when router withdraws its routes.
func (t *timeline) listEgresses(router *routerHistory, expired expiry) []*model.Session {
	source := expired.session
	if source.router == router {
		return []*model.Session{source.Session}
	}
	for _, link := range router.sessions {
		if link.Reverse != nil && link.Reverse.Router == source.Router &&
			source.router.findRestart(interval{expired.deadline.Add(-t.getGracePeriod() - MaxDetectionTime), expired.deadline}) != nil {
			return []*model.Session{link.Session, source.Session}
		}
	}
	return nil
}

// hasInjection reports whether the lab injected or repaired a fault, or changed a config, within window.
func (t *timeline) hasInjection(window interval) bool {
	return slices.ContainsFunc(t.record.Faults, func(fault record.Fault) bool {
		return window.contains(newInstant(fault.Start)) || window.contains(newInstant(fault.End))
	}) || slices.ContainsFunc(t.reconfigurations, func(change reconfiguration) bool { return change.intersects(window) })
}
