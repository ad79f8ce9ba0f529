package checker

import (
	"slices"

	"nsfr/internal/record"
)

// checkBFD requires a fault of the link or its card behind every BFD failure.
func (j *judge) checkBFD() {
	j.bfd.isExercised.Store(len(j.record.BFDEvents) > 0 && len(j.record.Faults) > 0)
	for _, event := range j.record.BFDEvents {
		switch session := j.sessions[event.Neighbor]; {
		case !event.Failed || session.linkFaults.includes(event.Time):
		case j.isCausedByStall(session, event):
			j.addMeasurement(LabBFDDownCount, 1)
		default:
			j.addMeasurement(BFDDownCount, 1)
			j.bfd.addViolation(event.Time, "BFD of %s failed (%s) on a working link%s", session, event.Reason,
				j.newDelayText(interval{event.Time.Add(-bfdStallWindow), event.Time}, session.Router))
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
			j.addMeasurement(BFDDownCount, int(count-previous.BFDDownCounts[port]))
			j.bfd.addViolation(current.End, "BFD of %s has failed %d times on a working link", session, count-previous.BFDDownCounts[port])
		}
	}
}

// measureDetection times the emulated neighbor's detection of a cut. RerouteTime covers the router's.
func (j *judge) measureDetection(cut record.Fault) {
	events := j.sessions[j.network.FindSession(j.getRouter(cut.Router).Router, cut.Port).ID].bfdEvents
	index := slices.IndexFunc(events, func(event record.BFDEvent) bool { return event.Time >= cut.Start })
	if index >= 0 && events[index].Failed && (cut.End == 0 || events[index].Time <= cut.End) {
		j.raiseMeasurement(LinkCutDetectionTime, getMilliseconds(events[index].Time.Sub(cut.Start)))
	}
}
