package checker

import (
	"cmp"
	"slices"
	"time"

	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
)

// minReportedGap is the shortest gap without loss that a Takeover lists.
const minReportedGap = 15 * time.Millisecond

// Gap is a period in which no probe of a flow left by the right port.
type Gap struct {
	Start     record.Time
	Duration  time.Duration
	LostCount int
}

// failure is a period in which P1 applies because a processor of router failed.
type failure struct {
	interval
	router *topology.Router
}

// flowCheck judges the probes of one flow.
type flowCheck struct {
	*checker
	flow record.Flow
	// covering lists the prefixes that contain the destination, and group is that of the longest.
	covering []model.Destination
	group    uint32
	// arrivals are ordered by sequence number.
	arrivals []record.Arrival
	failures []failure
	// failurePeriods is the union of failures.
	failurePeriods intervalSet
}

func (c *checker) checkProbes() {
	flows, arrivals := map[record.FlowID]record.Flow{}, map[record.FlowID][]record.Arrival{}
	for _, flow := range c.record.Flows {
		if flow.SentCount > 0 {
			flows[flow.ID] = flow
		}
	}
	for _, arrival := range c.record.Arrivals {
		arrivals[arrival.Flow] = append(arrivals[arrival.Flow], arrival)
	}
	for _, stall := range c.record.Stalls {
		c.raiseMeasurement(MaxProberStall, getMilliseconds(stall.End.Sub(stall.Start)))
	}
	c.addMeasurement(StableProbeFailureCount, 0)
	c.addMeasurement(StableLostProbeCount, 0)
	c.addMeasurement(GapAfterTakeoverCount, 0)
	failures, periods := c.listFailures()
	var checks []*flowCheck
	for id, flow := range flows {
		checks = append(checks, &flowCheck{checker: c, flow: flow, arrivals: arrivals[id], failures: failures, failurePeriods: periods})
	}
	visitInParallel(checks, (*flowCheck).prepare)
	// Flows to one group share its solutions while those are in the model's cache.
	slices.SortFunc(checks, func(left, right *flowCheck) int {
		return cmp.Or(cmp.Compare(left.group, right.group), left.flow.Destination.Compare(right.flow.Destination))
	})
	visitInParallel(checks, (*flowCheck).checkFlow)
}

func (c *flowCheck) prepare() {
	slices.SortStableFunc(c.arrivals, func(left, right record.Arrival) int { return cmp.Compare(left.FirstSequence, right.FirstSequence) })
	c.covering = findCoveringPrefixes(c.network, c.localPrefixes, c.flow.Destination)
	if len(c.covering) > 0 && !c.covering[0].IsForeign() {
		c.group = c.record.Universe.GetGroup(c.covering[0].Index)
	}
}

func (c *checker) listFailures() (failures []failure, periods intervalSet) {
	add := func(router *routerHistory, start, end record.Time) {
		failures = append(failures, failure{interval{start, end.Add(convergenceLimit)}, router.Router})
		periods.add(start, end.Add(convergenceLimit))
	}
	for _, takeover := range c.takeovers {
		add(c.getRouter(takeover.Router), takeover.Start, takeover.End)
	}
	for _, fault := range c.record.Faults {
		if slices.Contains([]record.FaultKind{record.Takeover, record.StandbyOutage, record.Redundant}, fault.Kind) {
			add(c.getRouter(fault.Router), fault.Start, max(fault.Start, fault.End))
		}
	}
	return failures, periods
}

func (c *flowCheck) checkFlow() {
	crossesFailure := false
	for _, known := range c.findSegments(c.flow, c.covering) {
		c.forwarding.isExercised.Store(true)
		c.checkStrayArrivals(known)
		for _, last := range known.exits {
			known.end = min(known.end, cmp.Or(c.record.ArrivalEnds[last.router.Machine], maxTime))
		}
		if !known.isDelivered() || known.end < known.start {
			continue
		}
		if c.flow.Single {
			c.checkSingle(known)
			continue
		}
		c.checkContinuity(known)
		c.checkPathStability(known)
		c.measureReroute(known)
		crossesFailure = crossesFailure || slices.ContainsFunc(c.failures, func(failed failure) bool {
			return known.contains(newInstant(failed.start)) && known.mustCross(failed.router)
		})
	}
	if crossesFailure {
		c.addMeasurement(CrossingFlowCount, 1)
		c.p1.isExercised.Store(true)
	}
}

func (s segment) isExpected(arrival record.Arrival) bool {
	return slices.ContainsFunc(s.exits, func(last exit) bool { return arrival.Egress == last.egress && arrival.TTL == last.getTTL() })
}

// checkStrayArrivals finds probes that took more hops than their path has, or
// that left the network although they have no route.
func (c *flowCheck) checkStrayArrivals(known segment) {
	for _, arrival := range c.arrivals {
		if known.isExpected(arrival) || !known.intersects(interval{arrival.Start, arrival.End}) {
			continue
		}
		instant, hopCount := max(arrival.Start, known.start), record.InitialTTL-int(arrival.TTL)
		addViolation := func(format string, arguments ...any) {
			c.attributeSessions(min(arrival.End, known.end), known.links...)
			c.addFlowViolation(&c.forwarding, instant, format, arguments...)
		}
		switch {
		case !known.isDelivered():
			addViolation("probes %s left by %s, expected no route", c, arrival.Egress)
		case hopCount > len(c.routers):
			c.addMeasurement(LoopCount, 1)
			addViolation("probes %s looped: they took %d hops, expected %d", c, hopCount, known.exits[0].hopCount)
		case known.getOverlap(interval{arrival.Start, arrival.End}) > probeGapLimit:
			addViolation("probes %s left by %s after %d hops, expected %s", c, arrival.Egress, hopCount, known.describeExits())
		}
	}
}

// addFlowViolation also counts the violation if no late change can explain it.
func (c *flowCheck) addFlowViolation(violated *verdictCounter, instant record.Time, format string, arguments ...any) {
	violated.addViolation(instant, format, arguments...)
	if c.isStableUntil(instant) {
		c.addMeasurement(StableProbeFailureCount, 1)
	}
}

// isStableUntil reports whether no neighbor has changed a covering prefix until instant.
func (c *flowCheck) isStableUntil(instant record.Time) bool {
	return !slices.ContainsFunc(c.covering, func(destination model.Destination) bool {
		return c.churn.hasChange(destination.Index, interval{c.record.Start, instant})
	})
}

func (c *flowCheck) String() string {
	return "from " + c.sessions[c.flow.Ingress].String() + " to " + c.flow.Destination.String()
}

func (c *flowCheck) checkSingle(known segment) {
	if !known.contains(interval{c.flow.Start, c.flow.End}) {
		return
	}
	lostCount := int(c.flow.SentCount)
	for _, arrival := range c.arrivals {
		if known.isExpected(arrival) {
			lostCount -= int(arrival.Count)
		}
	}
	c.addMeasurement(TotalJudgedProbeCount, int(c.flow.SentCount))
	if c.failurePeriods.intersects(known.interval) {
		c.addMeasurement(JudgedProbeCount, int(c.flow.SentCount))
	}
	if lostCount > 0 && !c.hasOverflow(known, known.interval) {
		c.addGap(known, known.interval, Gap{known.start, time.Duration(lostCount-1) * c.flow.Interval, lostCount})
	}
}

// checkContinuity measures each gap between two correct probes, as far as it lies in the segment.
func (c *flowCheck) checkContinuity(known segment) {
	c.addMeasurement(TotalJudgedProbeCount, int(known.end.Sub(known.start)/c.flow.Interval))
	c.addMeasurement(JudgedProbeCount, int(c.failurePeriods.getOverlap(known.interval)/c.flow.Interval))
	nextSequence, lastArrival := uint32(0), c.flow.Start
	senderStalls := c.stalls[known.routers[0].Machine]
	sentinel := record.Arrival{
		Egress: known.exits[0].egress, TTL: known.exits[0].getTTL(), FirstSequence: c.flow.SentCount, Start: c.flow.End, End: c.flow.End,
	}
	for _, arrival := range append(slices.Clip(c.arrivals), sentinel) {
		if !known.isExpected(arrival) {
			continue
		}
		lostCount := max(int(arrival.FirstSequence)-int(nextSequence), 0)
		// A stalled sender skips no sequence number, so only the delay needs a correction.
		between := interval{lastArrival, arrival.Start}
		stallTime := max(senderStalls.getOverlap(between), c.omittedStalls.getStallTime(senderStalls, known.trace, arrival))
		c.measureGap(known, between, lostCount, max(arrival.InitialDelayIncrease-stallTime, 0))
		// The time of a delay within a run is unknown, so no stall is subtracted.
		c.measureGap(known, interval{arrival.Start, arrival.End}, 0, arrival.MaxDelayIncrease)
		nextSequence, lastArrival = max(nextSequence, arrival.FirstSequence+arrival.Count), max(lastArrival, arrival.End)
	}
}

// measureGap adds a gap that lies in period.
func (c *flowCheck) measureGap(known segment, period interval, lostCount int, delayIncrease time.Duration) {
	overlap, hasOverflow := known.getOverlap(period), c.hasOverflow(known, period)
	if lostCount > 0 && !hasOverflow && known.contains(period) && known.intersects(period) {
		// Probes that leave a queue together arrive closer than they were sent.
		overlap = max(overlap, time.Duration(lostCount)*c.flow.Interval)
	}
	if overlap == 0 {
		return
	}
	if hasOverflow {
		overlap -= c.overflows[known.getEgressMachine()].getOverlap(period) + probeGapLimit/2
	}
	lostCount = max(min(lostCount, int(overlap/c.flow.Interval)), 0)
	clipped := interval{max(period.start, known.start), min(period.end, known.end)}
	c.addGap(known, clipped, Gap{clipped.start, min(time.Duration(lostCount+1)*c.flow.Interval+delayIncrease, overlap), lostCount})
}

// getEgressMachine returns that of the first exit. Exits of equal cost are rarely on different machines.
func (s segment) getEgressMachine() int { return s.exits[0].router.Machine }

// hasOverflow reports whether the receiving probe process may itself have dropped probes in period.
func (c *flowCheck) hasOverflow(known segment, period interval) bool {
	return c.overflows[known.getEgressMachine()].intersects(period.widen(c.record.ClockUncertainty))
}

func (c *flowCheck) addGap(known segment, period interval, gap Gap) {
	located := locatedGap{gap, c, known.trace, c.newDelayQuery(interval{gap.Start, gap.Start.Add(gap.Duration)}, known.routers...)}
	c.addMeasurement(TotalLostProbeCount, gap.LostCount)
	if gap.LostCount > 0 && c.isStableUntil(gap.Start) {
		c.addMeasurement(StableLostProbeCount, gap.LostCount)
	}
	if !c.failurePeriods.intersects(period) {
		// No promise limits the delay of probes between failures.
		if min(gap.Duration, time.Duration(gap.LostCount)*c.flow.Interval) > probeGapLimit {
			c.attributeGap(located)
			c.addFlowViolation(&c.forwarding, gap.Start, "%s", located)
		}
		return
	}
	c.addMeasurement(LostProbeCount, gap.LostCount)
	c.raiseMeasurement(MaxProbeGap, getMilliseconds(gap.Duration))
	c.addTakeoverGap(period, gap)
	if gap.Duration > probeGapLimit {
		c.gaps.add(located)
		c.attributeGap(located)
		c.addFlowViolation(&c.p1, gap.Start, "%s", located)
		if len(c.takeovers) > 0 && gap.Start > c.takeovers[0].End {
			c.addMeasurement(GapAfterTakeoverCount, 1)
		}
	}
}

// measureReroute times a flow whose segment ended because a link on its path was cut.
func (c *flowCheck) measureReroute(known segment) {
	for _, cut := range c.record.Faults {
		if cut.Kind != record.LinkCut || !newInstant(cut.Start).widen(2*timerTolerance).contains(newInstant(known.end)) {
			continue
		}
		link := c.network.FindSession(c.getRouter(cut.Router).Router, cut.Port)
		if !slices.Contains(known.links[1:], link) && !slices.Contains(known.links, link.Reverse) {
			continue
		}
		index := slices.IndexFunc(c.arrivals, func(arrival record.Arrival) bool { return arrival.Start > cut.Start.Add(probeGapLimit) })
		// A flow may have taken another path of equal cost.
		isUninterrupted := slices.ContainsFunc(c.arrivals, func(arrival record.Arrival) bool {
			return arrival.Start < cut.Start && arrival.End > cut.Start.Add(probeGapLimit)
		})
		if index >= 0 && c.arrivals[index].Start < cmp.Or(cut.End, maxTime) && (len(known.avoidable) == 0 || !isUninterrupted) {
			c.raiseMeasurement(RerouteTime, getMilliseconds(c.arrivals[index].Start.Sub(cut.Start)))
		}
	}
}
