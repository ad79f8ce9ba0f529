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
func (j *judge) checkBFD() {
	j.bfd.isExercised.Store(len(j.record.BFDEvents) > 0 && len(j.record.Faults) > 0)
	for _, event := range j.record.BFDEvents {
		switch session := j.sessions[event.Neighbor]; {
		case !event.Failed || session.linkFaults.includes(event.Time):
		case j.isCausedByStall(session, event):
			j.addMeasurement(LabBFDDownCount, 1)
		default:
			delays := j.addFalseFailures(1, interval{event.Time.Add(-bfdStallWindow), event.Time}, session.Router)
			j.bfd.addViolation(event.Time, "BFD of %s failed (%s) on a working link%s", session, event.Reason, delays)
		}
	}
	j.visitCardStatuses(j.checkLinkBFD)
	for _, fault := range j.record.Faults {
		if fault.Kind == record.LinkCut {
			j.measureDetection(fault)
		}
	}
}

// checkLinkBFD uses the cards' failure counters for the links between routers.
func (j *judge) checkLinkBFD(router *routerHistory, previous, current *record.CardStatus) {
	for port, count := range current.BFDDownCounts {
		link := j.network.FindSession(router.Router, port)
		if link == nil || count <= previous.BFDDownCounts[port] {
			continue
		}
		if session := j.sessions[link.ID]; !session.linkFaults.intersects(interval{previous.Start, current.End}) {
			newCount, changedAt := int(count-previous.BFDDownCounts[port]), current.End.Add(-current.BFDAges[port])
			delays := j.addFalseFailures(newCount, interval{changedAt.Add(-bfdStallWindow - bfdRestartTime), changedAt}, router.Router, cmp.Or(link.Reverse, link).Router)
			j.bfd.addViolation(changedAt, "BFD of %s has failed %d times on a working link%s", session, newCount, delays)
		}
	}
}

// addFalseFailures counts failures, of which the last happened in period, and returns the delays of that period.
func (j *judge) addFalseFailures(count int, period interval, routers ...*topology.Router) delayQuery {
	j.addMeasurement(BFDDownCount, count)
	delays := j.newDelayQuery(period, routers...)
	if delays.sumStalls() >= bfdStallLimit {
		j.stalledBFDCount++
	}
	return delays
}

func (j *judge) describeBFDFailures() (lines []string) {
	if count := j.measurements[BFDDownCount]; count > 0 {
		lines = append(lines, fmt.Sprintf("of %.0f false BFD failures, at least %d followed CPU or network stalls of %s or more on their machines",
			count, j.stalledBFDCount, bfdStallLimit))
	}
	return lines
}

// measureDetection times the emulated neighbor's detection of a cut. RerouteTime covers the router's.
func (j *judge) measureDetection(cut record.Fault) {
	events := j.sessions[j.network.FindSession(j.getRouter(cut.Router).Router, cut.Port).ID].bfdEvents
	index := slices.IndexFunc(events, func(event record.BFDEvent) bool { return event.Time >= cut.Start })
	if index >= 0 && events[index].Failed && (cut.End == 0 || events[index].Time <= cut.End) {
		j.raiseMeasurement(LinkCutDetectionTime, getMilliseconds(events[index].Time.Sub(cut.Start)))
	}
}
