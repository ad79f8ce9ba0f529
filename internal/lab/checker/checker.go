// Package checker judges the promises P1 to P5 from the record of a lab run.
//
// It works in three layers. A timeline, derived from the faults and from what
// the emulated neighbors did, says when each session's routes must be present,
// must be absent, or may be either. An oracle turns the timeline, the churn log
// and package model into the one route that a router must hold during an
// observation, or into none if more than one is legal. Each check then
// compares one kind of observation with the oracle or the timeline, and adds to
// the counter of a verdict.
//
// docs/checker.md describes the verdicts and the measurements.
//
// # Windows
//
// Churn and faults continue while the lab observes, so each observation has a window (view.go). It starts 5 s before the
// observation, or 5 s before a restart that was in progress in that time. Earlier events must have taken effect, and those
// within the window may have. A prefix is excluded if a neighbor changed it within the window, which for probes and
// withdrawals starts another 5 s earlier. It is also excluded if its route depends on a commit within the window, or on a
// session that may be up or down. Around the restart of a router without links, a changed prefix is still judged for
// withdrawals (isAlwaysAdvertised).
//
// # Faults
//
// The kind of a fault decides which routes are expected:
//
//	takeover         All. Changes may wait for the detection and for the End-of-RIB of each reconnected
//	                 neighbor, at most for the grace period.
//	control-outage   All until the grace period ends, and then no BGP route through the router. Each
//	                 connection must close within 3.5 s, or its neighbor's timer would start too late.
//	standby-outage,  All
//	redundant
//	link-cut,        The affected sessions are down from the detection until the repair, and up once
//	card-outage,     they have resent their tables. After repeated BFD failures, a link may be held down.
//	router-outage
//	neighbor,        Those that RFC 4724 and 8538 prescribe for the messages that the emulated
//	behavior         neighbor has logged
//	degradation      The sessions that it concerns may be down until the repair. Changes may wait until
//	                 then, and the cards' tables are not compared.
//
// A degradation concerns these sessions:
//
//	one card, or its fabric to the active processor   those of that card
//	the fabric between cards                          those of the card that loses more peers, or of both
//	the active processor, or its link to the standby  only those with a fault of their own
//	an external fault with ports                      those of the ports
//	any other, one that leaves no majority without    all
//	the standby, or one that overlaps another
//
// A connection must continue if the router reported nonstop_routing_ready directly before the fault (continuity.go). The
// exceptions are a connection younger than readinessAge or with a fault of its own, a standby that was out of service, a
// second failure before the router was ready again, and a fault that took CPU time from the machine.
//
// A grace period may end only for a cause that concerns its session (expiry_causes.go):
//
//   - The neighbor withheld its table, or the End-of-RIB that the router awaits, for half of the period.
//   - The End-of-RIB is the router's, and its recipient read too slowly for half of the period.
//   - The router had no processor at some time in the second half.
//   - Three restarts of the router or the neighbor overlapped.
//
// # Duplicates
//
// A duplicate announces a route that the neighbor holds, not as stale, with the same attributes. One of a prefix that is not
// excluded violates Advertisements, unless mayGetRepeatedRoutes explains it.
//
// # Backbones
//
//   - P3: each card has the model's cost and equal-cost ports to every other loopback. Each port has a loop-free backup
//     (RFC 5286) if there is one, and one of equal cost if there is one.
//   - P1: a probe takes a shortest path, with that path's TTL. A change of the path excuses it for igpConvergenceLimit.
//   - P2: a session between loopbacks ends only after unreachableTime without a path. It loses its connection only with a
//     processor or its anchor, and then keeps its routes.
//   - IGP: an adjacency changes only with a fault of its link, an LSP only with one of its router's links or a commit, and a
//     resolution only with some link, metric or overload bit. Counters show that, so a change of the topology between two
//     readings excuses the whole interval.
//
// # Limits
//
//   - The lab dumps unasked only after a fault of a router's own processor, and that dump excludes the changes of a restart
//     that is still in progress elsewhere. A scenario bounds the sweep of a helper with a dump or a condition of its own.
//   - Cards get stale marks only once the neighbor has reconnected. A withdrawn route that survives without one violates P3
//     and not P5.
//   - Backup ports are compared only while no session may be either up or down.
//   - Without the record of a machine, the routes through it and the half of the table that churn can change are excluded.
package checker

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
)

// The time limits of the promises.
const (
	// probeGapLimit is the longest loss of probe traffic that P1 allows.
	probeGapLimit = 50 * time.Millisecond
	// withdrawalLimit is how long after expiry P2 lets a helper withdraw routes.
	withdrawalLimit = 2 * time.Second
	// convergenceLimit is how long after the last End-of-RIB P3 lets a table differ.
	convergenceLimit = 5 * time.Second
)

// The times from which the lab derives when to dump.
const (
	// MaxDetectionTime is the latest that a grace period can start after a fault.
	MaxDetectionTime = detectionTime + connectionHoldTime
	// MaxExpiryLead is how long before the latest possible deadline a restarter may give a
	// neighbor up, so that its End-of-RIB reaches the others in time.
	MaxExpiryLead = MaxDetectionTime + 500*time.Millisecond + timerTolerance
	// DeadlineDumpDelay is the time from the end of a restart until the dump.
	DeadlineDumpDelay = convergenceLimit + timerTolerance
)

// checker holds the state of one call of Check.
type checker struct {
	*oracle
	takeovers []Takeover
	// omittedStalls is empty in Check.
	omittedStalls cardStalls
	// One counter for each verdict.
	p1, p2, p3, p4, p5, bfd, forwarding, advertisements verdictCounter

	// igp has a verdict only in a network with IS-IS.
	igp verdictCounter
	// recording is violated by a missing part of the record.
	recording verdictCounter

	// The diagnosis.
	delays      delayIndex
	gaps        gapDiagnosis
	containment containment

	mutex        sync.Mutex
	measurements map[string]float64
}

// Check judges a record. It fails only if the record is inconsistent.
func Check(saved *record.Record) (*Result, error) { return check(saved, nil) }

func check(saved *record.Record, omittedStalls cardStalls) (*Result, error) {
	expected, err := newOracle(saved)
	if err != nil {
		return nil, fmt.Errorf("check record %q: %w", saved.Name, err)
	}
	c := &checker{oracle: expected, omittedStalls: omittedStalls, delays: newDelayIndex(saved), measurements: map[string]float64{}}
	for _, measurement := range saved.Measurements {
		c.raiseMeasurement(measurement.Name, measurement.Value)
	}
	c.containment.outages = map[int]intervalSet{}
	c.measureMachineDelays()
	c.describeTakeovers()
	c.checkMachines()
	c.checkBFD()
	c.checkDumps()
	c.checkSessions()
	c.checkIGPStability()
	c.checkRouteEvents()
	c.checkProbes()
	c.checkEpochs()
	c.checkConfigHistories()
	result := &Result{Measurements: c.measurements, Takeovers: c.takeovers, Refusals: c.listRefusals(), Warnings: c.listWarnings()}
	result.Verdicts = c.getVerdicts()
	if slices.ContainsFunc(saved.Topology.Links, func(link *topology.Link) bool { return link.Kind == topology.LoopbackSession }) {
		result.Notes = []string{"the iBGP sessions between loopbacks ran outside the tunnels that carried the probes and IS-IS"}
	}
	violationCount := 0
	for _, verdict := range result.Verdicts {
		violationCount += verdict.ViolationCount
	}
	result.Diagnosis = append(c.gaps.describe(c.timeline), c.measureContainment(violationCount)...)
	return result, nil
}

// checkMachines requires the record of every machine, since a missing one may hold any violation.
func (c *checker) checkMachines() {
	for machine := range c.record.Topology.File.GetMachineCount() {
		if !slices.Contains(c.record.Machines, machine) {
			c.recording.addViolation(c.record.Start,
				"machine %d has no record, so routes through its routers and prefixes that churn can change are not compared", machine)
		}
	}
}

func (c *checker) listWarnings() (warnings []string) {
	var lastProbeAt record.Time
	for _, flow := range c.record.Flows {
		lastProbeAt = max(lastProbeAt, flow.End)
	}
	for _, machine := range c.record.Machines {
		if end, isKnown := c.record.ArrivalEnds[machine]; isKnown && lastProbeAt.Sub(end) > convergenceLimit {
			warnings = append(warnings, fmt.Sprintf("machine %d saved %.0f s before the last probe, so later probes to it are not judged", machine, lastProbeAt.Sub(end).Seconds()))
		}
	}
	if c.measurements[record.DroppedRouteEventCount] > 0 {
		warnings = append(warnings, "emulated neighbors received more withdrawals than they can log")
	}
	return warnings
}

// raiseMeasurement sets a measurement to the maximum of its values.
func (c *checker) raiseMeasurement(name string, value float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.measurements[name] = max(c.measurements[name], value)
}

// addMeasurement sets a measurement to the sum of its values.
func (c *checker) addMeasurement(name string, count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.measurements[name] += float64(count)
}

func getMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }
