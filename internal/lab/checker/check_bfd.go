package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
)

// bfdRestartTime is how long a failed BFD session on a working link can take to be Up again.
const bfdRestartTime = time.Second

// checkBFD requires a fault of the link or its card behind every BFD failure.
func (c *checker) checkBFD() {
	c.bfd.isExercised.Store(len(c.record.BFDEvents) > 0 && len(c.record.Faults) > 0)
	for _, event := range c.record.BFDEvents {
		switch session := c.sessions[event.Neighbor]; {
		case !event.Failed || session.linkFaults.includes(event.Time):
		case c.isCausedByStall(session, event):
			c.addMeasurement(LabBFDDownCount, 1)
		default:
			delays := c.addFalseFailures(1, interval{event.Time.Add(-bfdStallWindow), event.Time}, session.Router)
			c.bfd.addViolation(event.Time, "BFD of %s failed (%s) on a working link%s", session, event.Reason, delays)
		}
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
			delays := c.addFalseFailures(newCount, interval{changedAt.Add(-bfdStallWindow - bfdRestartTime), changedAt}, router.Router, cmp.Or(link.Reverse, link).Router)
			c.bfd.addViolation(changedAt, "BFD of %s has failed %d times on a working link%s", session, newCount, delays)
		}
	}
}

// addFalseFailures counts failures, of which the last happened in period, and returns the delays of that period.
func (c *checker) addFalseFailures(count int, period interval, routers ...*topology.Router) delayQuery {
	c.addMeasurement(BFDDownCount, count)
	delays := c.newDelayQuery(period, routers...)
	if delays.sumStalls() >= bfdStallLimit {
		c.stalledBFDCount++
	}
	return delays
}

func (c *checker) describeBFDFailures() (lines []string) {
	if count := c.measurements[BFDDownCount]; count > 0 {
		lines = append(lines, fmt.Sprintf("of %.0f false BFD failures, at least %d followed CPU or network stalls of %s or more on their machines",
			count, c.stalledBFDCount, bfdStallLimit))
	}
	return lines
}

// measureDetection times the emulated neighbor's detection of a cut. RerouteTime covers the router's.
func (c *checker) measureDetection(cut record.Fault) {
	events := c.sessions[c.network.FindSession(c.getRouter(cut.Router).Router, cut.Port).ID].bfdEvents
	index := slices.IndexFunc(events, func(event record.BFDEvent) bool { return event.Time >= cut.Start })
	if index >= 0 && events[index].Failed && (cut.End == 0 || events[index].Time <= cut.End) {
		c.raiseMeasurement(LinkCutDetectionTime, getMilliseconds(events[index].Time.Sub(cut.Start)))
	}
}
