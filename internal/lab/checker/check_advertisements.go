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

// selectNeighbors finds the emulated neighbors that must have the router's current table.
func (c *dumpCheck) selectNeighbors() {
	for index := range c.dump.Neighbors {
		table := &c.dump.Neighbors[index]
		session := c.sessions[table.Neighbor]
		if table.WrongNextHopCount > 0 {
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
	var digest workload.Digest
	var isHeld, hasDigest bool
	if destination.IsForeign() {
		digest, isHeld = table.Foreign[destination.Prefix.NetIP()]
		hasDigest = isHeld
	} else if isHeld = table.Holds(destination.Index / c.dump.Stride); isHeld && destination.Index%table.DigestStride == 0 {
		digest, hasDigest = table.Digests[destination.Index/table.DigestStride], true
	}
	if isAdvertised, isCertain := expected.isAdvertised(session.Neighbor); isCertain && isAdvertised != isHeld {
		c.addMeasurement(WrongRouteCount, 1)
		c.advertisements.addViolation(c.dump.Start, "%s holds %s: %t, expected %t", session, destination.Prefix, isHeld, isAdvertised)
	}
	if !hasDigest {
		return
	}
	if sent := expected.getAdvertisement(session.Neighbor); sent != nil && sent.Digest() != digest {
		c.addMeasurement(WrongRouteCount, 1)
		c.advertisements.addViolation(c.dump.Start, "%s holds %s with other attributes than %+v", session, destination.Prefix, *sent)
	}
}

// checkRouteEvents requires a change in the network behind every withdrawal,
// sweep and UPDATE that an emulated neighbor logged.
func (c *checker) checkRouteEvents() {
	// The events of one prefix share its solution while that is in the model's cache.
	events := slices.DeleteFunc(slices.Clone(c.record.RouteEvents), func(event record.RouteEvent) bool { return event.Time <= c.coldStartEnd })
	slices.SortFunc(events, func(left, right record.RouteEvent) int { return cmp.Compare(left.PrefixIndex, right.PrefixIndex) })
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
	if c.hasRecentChange(current, destination) {
		return
	}
	if event.Action == emulator.RouteWithdrawn {
		c.checkExpiryWithdrawal(session, destination, event.Time)
	}
	expected := c.getExpectation(current, session.Router, destination)
	if expected == nil {
		return
	}
	isAdvertised, isCertain := expected.isAdvertised(session.Neighbor)
	switch isDeletion := event.Action == emulator.RouteWithdrawn || event.Action == emulator.RouteSwept; {
	case !isCertain:
	case isDeletion && isAdvertised:
		cause := map[emulator.RouteAction]string{emulator.RouteWithdrawn: "a withdrawal", emulator.RouteSwept: "the sweep at End-of-RIB"}
		c.addMeasurement(WithdrawnRouteCount, 1)
		c.p2.addViolation(event.Time, "%s lost the unchanged route to %s by %s", session, destination.Prefix, cause[event.Action])
	case !isDeletion && (!isAdvertised || expected.getAdvertisement(session.Neighbor) != nil):
		c.addMeasurement(SpuriousUpdateCount, 1)
		c.advertisements.addViolation(event.Time, "%s received a new route for the unchanged prefix %s", session, destination.Prefix)
	}
}

// checkExpiryWithdrawal times the withdrawal of a route whose source's grace period
// ended at the neighbor's own router.
func (c *checker) checkExpiryWithdrawal(session *sessionHistory, destination model.Destination, instant record.Time) {
	var latest *expiry
	for index, expired := range c.expiries {
		if expired.deadline <= instant.Add(timerTolerance) && expired.session.router == session.router {
			latest = &c.expiries[index]
		}
	}
	if latest == nil || c.hasInjection(interval{latest.deadline, instant}) {
		return
	}
	// A neighbor whose own table is still arriving gets a withdrawal for each route that it wins.
	if session.routes[destination.Prefix.Family].possiblyDown.intersects(interval{latest.deadline, instant}) {
		return
	}
	before := c.getStepView(getStep(latest.deadline.Add(-c.getGracePeriod() / 2)))
	expected := c.getExpectation(before, session.Router, destination)
	if expected == nil || expected[0].GetRoute(session.Router).Egress != latest.session.Session || expected.getAdvertisement(session.Neighbor) == nil ||
		c.churn.hasChange(destination.Index, interval{before.window.start, instant}) {
		return
	}
	// A withdrawal can seem to precede its deadline by the timers' tolerance.
	delay := max(instant.Sub(latest.deadline), record.ColumnResolution)
	c.raiseMeasurement(ExpiryWithdrawalTime, delay.Seconds())
	if delay > withdrawalLimit+c.record.ClockUncertainty {
		c.p2.addViolation(instant, "%s was sent the withdrawal of %s %s after the grace period of %s ended", session, destination.Prefix, delay, latest.session)
	}
}

// hasInjection reports whether the lab injected or repaired a fault, or changed a config, within window.
func (t *timeline) hasInjection(window interval) bool {
	return slices.ContainsFunc(t.record.Faults, func(fault record.Fault) bool {
		return window.contains(newInstant(fault.Start)) || window.contains(newInstant(fault.End))
	}) || slices.ContainsFunc(t.reconfigurations, func(change reconfiguration) bool { return change.intersects(window) })
}
