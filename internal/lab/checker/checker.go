// Package checker judges the promises P1 to P5 from the record of a lab run.
//
// It works in three layers. A timeline, derived from the faults and from what
// the emulated neighbors did, says when each session's routes must be present,
// must be absent, or may be either. An oracle turns the timeline, the churn log
// and package model into the one route that a router must hold during an
// observation, or into "excused" if more than one is legal. Each check then
// compares one kind of observation with the oracle or the timeline, and adds to
// the verdictCounter of a verdict.
//
// docs/checker.md states the rules.
package checker

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"nsfr/internal/lab/record"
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

// checker holds the state of one call of Check.
type checker struct {
	*oracle
	takeovers []Takeover
	// One verdictCounter for each verdict.
	p1, p2, p3, p4, p5, bfd, forwarding, advertisements verdictCounter

	// The diagnosis. stalledBFDCount counts the false BFD failures that followed a long stall.
	delays          delayIndex
	gaps            gapDiagnosis
	stalledBFDCount int

	mutex        sync.Mutex
	measurements map[string]float64
}

// Check judges a record. It fails only if the record is inconsistent.
func Check(saved *record.Record) (*Result, error) {
	expected, err := newOracle(saved)
	if err != nil {
		return nil, fmt.Errorf("check record %q: %w", saved.Name, err)
	}
	c := &checker{oracle: expected, delays: newDelayIndex(saved), measurements: map[string]float64{}}
	for _, measurement := range saved.Measurements {
		c.raiseMeasurement(measurement.Name, measurement.Value)
	}
	c.measureMachineDelays()
	c.describeTakeovers()
	c.checkDumps()
	c.checkSessions()
	c.checkRouteEvents()
	c.checkProbes()
	c.checkBFD()
	c.checkEpochs()
	c.checkConfigHistories()
	refusals := c.listRefusals()
	return &Result{
		Verdicts: c.getVerdicts(), Measurements: c.measurements, Takeovers: c.takeovers, Refusals: refusals, Warnings: c.listWarnings(),
		Diagnosis: append(c.gaps.describe(c.timeline), c.describeBFDFailures()...),
	}, nil
}

func (c *checker) listWarnings() (warnings []string) {
	var lastProbeAt record.Time
	for _, flow := range c.record.Flows {
		lastProbeAt = max(lastProbeAt, flow.End)
	}
	for machine := range c.record.Topology.File.GetMachineCount() {
		if !slices.Contains(c.record.Machines, machine) {
			warnings = append(warnings, fmt.Sprintf("machine %d has no record, so routes through its routers and prefixes that churn can change are excused", machine))
		} else if end, isKnown := c.record.ArrivalEnds[machine]; isKnown && lastProbeAt.Sub(end) > convergenceLimit {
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
