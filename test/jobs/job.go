// Package jobs runs test processes side by side, packed by their measured CPU use and the longest first.
//
// The CPUs are divided into groups of GroupSize. A job runs on one or more groups, in a network namespace
// of its own, which needs root. Light jobs share a group. Every other job has its groups to itself.
package jobs

import "time"

// GroupSize is the number of CPUs in a group.
const GroupSize = 4

// Job is one command and the rule for its result.
type Job struct {
	// Name identifies the job in the report and in the file of costs.
	Name        string
	Arguments   []string
	Environment []string
	Directory   string
	// CPUCount is the size of the command's CPU affinity.
	CPUCount int
	// BusyCPUCount, if larger, replaces CPUCount unless the job is known to leave most of those CPUs idle.
	BusyCPUCount int
	// IsExclusive is set if the job shares its CPUs with no other, however little it uses them.
	IsExclusive bool
	// Judge, if set, turns the command's output and exit error into the verdict.
	Judge func(output []byte, exitError error) Verdict
}

// Outcome is the word with which the report begins a job's line.
type Outcome string

// Only Failed fails a run.
const (
	Passed             Outcome = "ok"
	Failed             Outcome = "FAIL"
	Skipped            Outcome = "skip"
	FailedAsExpected   Outcome = "xfail"
	PassedUnexpectedly Outcome = "xpass"
	// Stalled means that probes were late only by the time in which the machine had stopped the CPUs of their cards.
	Stalled Outcome = "stall"
)

// Verdict is a job's result. The report appends Remark to the job's line.
type Verdict struct {
	Outcome Outcome
	Remark  string
}

// Cost is what one run of a job took.
type Cost struct {
	Duration, CPUTime time.Duration
}

// getLoad returns the mean number of busy CPUs.
func (c Cost) getLoad() float64 { return c.CPUTime.Seconds() / max(c.Duration.Seconds(), 0.1) }
