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
// docs/checker.md states the rules.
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
