package checker

import (
	"cmp"
	"slices"
	"time"

	"nsfr/internal/lab/record"
)

// bfdRestartTime is how long a failed BFD session on a working link can take to be Up again.
const bfdRestartTime = time.Second

// checkBFD requires a fault of the link or its card behind every BFD failure.
func (c *checker) checkBFD() {
	c.bfd.isExercised.Store(len(c.record.BFDEvents) > 0 && len(c.record.Faults) > 0)
	for _, event := range c.record.BFDEvents {
		session := c.sessions[event.Neighbor]
		if !event.Failed || session.linkFaults.includes(event.Time) {
			continue
		}
		var proberStall string
		if c.isCausedByStall(session, event) {
			c.addMeasurement(LabBFDDownCount, 1)
			proberStall = "; the probe process stalled"
		}
		delays := c.addFalseFailures(session, 1, event.Time, interval{event.Time.Add(-bfdStallWindow), event.Time})
		c.bfd.addViolation(event.Time, "BFD of %s failed (%s) on a working link%s%s", session, event.Reason, proberStall, delays)
	}
	c.visitCardStatuses(c.checkLinkBFD)
	for _, fault := range c.record.Faults {
		if fault.Kind == record.LinkCut {
			c.measureDetection(fault)
		}
	}
}

// checkLinkBFD uses the cards' failure counters for the links between routers.
func (c *checker) checkLinkBFD(router *routerHistory, previous, current *record.CardStatus) {
	for port, count := range current.BFDDownCounts {
		link := c.network.FindSession(router.Router, port)
		if link == nil || count <= previous.BFDDownCounts[port] {
			continue
		}
		if session := c.sessions[link.ID]; !session.linkFaults.intersects(interval{previous.Start, current.End}) {
			newCount, changedAt := int(count-previous.BFDDownCounts[port]), current.End.Add(-current.BFDAges[port])
			period := interval{changedAt.Add(-bfdStallWindow - bfdRestartTime), changedAt}
			if newCount > 1 { // The card knows only the time of the last.
				period.start = min(period.start, previous.Start)
			}
			delays := c.addFalseFailures(session, newCount, changedAt, period)
			c.bfd.addViolation(changedAt, "BFD of %s has failed %d times on a working link%s", session, newCount, delays)
		}
	}
}

// addFalseFailures counts failures that happened in period, the last at failedAt,
// and returns the delays of that period.
func (c *checker) addFalseFailures(session *sessionHistory, count int, failedAt record.Time, period interval) delayQuery {
	c.addMeasurement(BFDDownCount, count)
	delays := c.newDelayQuery(period, session.Router, cmp.Or(session.Reverse, session.Session).Router, session.Router)
	if stalledAt, found := delays.findStall(minFailingStall); found {
		c.addStallOutage(session, interval{stalledAt, failedAt})
		c.attribute(failedAt)
	}
	return delays
}

// measureDetection times the emulated neighbor's detection of a cut. RerouteTime covers the router's.
func (c *checker) measureDetection(cut record.Fault) {
	events := c.sessions[c.network.FindSession(c.getRouter(cut.Router).Router, cut.Port).ID].bfdEvents
	index := slices.IndexFunc(events, func(event record.BFDEvent) bool { return event.Time >= cut.Start })
	if index >= 0 && events[index].Failed && (cut.End == 0 || events[index].Time <= cut.End) {
		c.raiseMeasurement(LinkCutDetectionTime, getMilliseconds(events[index].Time.Sub(cut.Start)))
	}
}
