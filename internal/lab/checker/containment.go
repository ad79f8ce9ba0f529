package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
)

const (
	// monitorResolution is how much longer a stall can be than the monitor measures.
	monitorResolution = 20 * time.Millisecond
	// minFailingStall is the shortest measured stall that can make BFD miss three packets.
	minFailingStall = 100*time.Millisecond - monitorResolution
)

// containment attributes violations to the stalls that the monitor measured. No
// verdict depends on it. checkBFD fills in the outages, before any other check.
type containment struct {
	// outages holds, by session ID, the periods from a stall that made BFD fail
	// until the session was back in use. allOutages is their union.
	outages    map[int]intervalSet
	allOutages intervalSet

	mutex sync.Mutex
	// attributedTimes has the end of each violation with a stall on its path.
	attributedTimes []record.Time
}

// addStallOutage notes that a stall at the start of period made the BFD of session fail at its end.
func (c *checker) addStallOutage(session *sessionHistory, period interval) {
	restoredAt := session.findCompletion(emulator.EndOfRIBReceived, period.end)
	if session.Reverse != nil {
		restoredAt = c.findSynchronization(session, period.end.Add(timerTolerance))
	}
	for _, end := range c.getEnds(session) {
		outages := c.containment.outages[end.ID]
		outages.add(period.start, restoredAt)
		c.containment.outages[end.ID] = outages
	}
	c.containment.allOutages.add(period.start, restoredAt)
}

// attribute counts one violation as a consequence of a stall.
func (c *checker) attribute(instant record.Time) {
	c.containment.mutex.Lock()
	defer c.containment.mutex.Unlock()
	c.containment.attributedTimes = append(c.containment.attributedTimes, instant)
}

// attributeSessions attributes a violation if a stall has recently made one of sessions fail.
func (c *checker) attributeSessions(instant record.Time, sessions ...*model.Session) {
	if slices.ContainsFunc(sessions, func(session *model.Session) bool {
		return c.containment.outages[session.ID].intersects(interval{instant.Add(-fleetPropagationTime), instant})
	}) {
		c.attribute(instant)
	}
}

// attributeRoute is attributeSessions for the sessions of router's expected route, and those in also.
func (c *checker) attributeRoute(expected expectation, router *topology.Router, instant record.Time, also ...*model.Session) {
	if len(c.containment.outages) == 0 {
		return
	}
	solve := func(*topology.Router, model.Destination) *model.Solution { return expected[0] }
	path := followRoutes(newFixedView(expected[0].GetModel()), &model.Session{Router: router}, make([]model.Destination, 1), solve)
	c.attributeSessions(instant, append(also, path.links[min(1, len(path.links)):]...)...)
}

// attributeGap attributes a gap that the stalls on its path explain, or that followed a failure there.
func (c *checker) attributeGap(gap locatedGap) {
	end := gap.Start.Add(gap.Duration)
	if gap.isExplainedByStalls() {
		c.attribute(end)
	} else {
		c.attributeSessions(end, gap.path.links...)
	}
}

// measureResets counts how often a session went down after the cold start.
func (c *checker) measureResets(session *sessionHistory) {
	resetCount := 0
	for _, event := range session.getEventsFrom(c.coldStartEnd) {
		if event.Kind == emulator.SessionDown {
			resetCount++
		}
	}
	var previous *record.Status
	for index := range session.router.statuses {
		if status := &session.router.statuses[index]; !status.Unreachable {
			resetCount += max(int(status.FlapCounts[session.Port])-int(cmp.Or(previous, status).FlapCounts[session.Port]), 0)
			previous = status
		}
	}
	c.raiseMeasurement(MaxLinkResetCount, float64(resetCount))
}

// measureContainment follows all checks. It returns a diagnosis if a violation is attributed.
func (c *checker) measureContainment(violationCount int) (diagnosis []string) {
	attributedTimes, outages := c.containment.attributedTimes, c.containment.allOutages
	c.addMeasurement(UnattributedViolationCount, violationCount-len(attributedTimes))
	c.raiseMeasurement(QuietTime, 0)
	for _, instant := range attributedTimes {
		if index := outages.search(instant); index > 0 && !outages.includes(instant) {
			c.raiseMeasurement(QuietTime, instant.Sub(outages[index-1].end).Seconds())
		}
	}
	if len(attributedTimes) == 0 {
		return nil
	}
	counts := map[int]int{}
	for id := range c.containment.outages {
		counts[c.sessions[id].Router.Machine]++
	}
	diagnosis = []string{fmt.Sprintf("%d of %d violations have a measured stall on their path", len(attributedTimes), violationCount)}
	if len(outages) == 0 {
		return diagnosis
	}
	ending := fmt.Sprintf("the last violation came %.1f s after the links were back in use", c.measurements[QuietTime])
	if outages.includes(maxTime) {
		ending = "some links were never back in use"
	}
	return append(diagnosis,
		"ends of links that stalls made fail, by machine: "+formatLargestCounts(counts),
		fmt.Sprintf("a link had at most %.0f session resets, and %s", c.measurements[MaxLinkResetCount], ending))
}
