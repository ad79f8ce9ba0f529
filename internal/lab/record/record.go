// Package record defines what a lab run saves: everything that emulated
// neighbors, probes and config clients sent and received, the faults that were
// injected, and the tables that the cards dumped. The checker and the report
// are functions of a Record alone.
//
// Feeds are a pure function of the topology, so a record holds no feed, only
// the log of changes. Tables are reduced to a digest and a seeded sample, which
// is the whole table for a small lab.
//
// Each machine of a lab appends to its own Recorder, with its own clock, and
// saves one subdirectory. Load merges them onto the clock of machine 0.
//
// # Files
//
// The subdirectory record-MACHINE has the manifest record.json, and one file for each element of streams. NAME.jsonl.gz has
// one JSON object on each line. NAME.columns.gz is a series of blocks: a 16-bit row count, and then each column as varints,
// with times as differences. Neighbors and prefixes are indexes into the topology and the workload, which the manifest
// determines. A dump names ports and next hops, and holds no IDs.
//
// Every earlier Version loads. Versions 1 and 2 have no backup ports, Adj-RIBs-In or duplicates to judge.
package record

import (
	"time"

	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
)

// Version identifies the format of a saved record.
const Version = 4

// Record is the content of a run. Slices are in the order of recording, machine
// by machine.
type Record struct {
	// Version is that of the format in which the record was saved.
	Version int
	// Name is the name of the scenario or benchmark.
	Name     string
	Topology *topology.Topology
	// Universe is derived from Topology.Workload.
	Universe *workload.Universe
	// Machines lists the machines whose records are included.
	Machines []int
	// ArrivalEnds tells, in a merged record, until when each machine has recorded arriving probes.
	ArrivalEnds map[int]Time
	Start, End  Time
	// ClockUncertainty bounds the error of the difference of two times that
	// different machines recorded.
	ClockUncertainty time.Duration
	// Failure is set by Load if the run did not complete.
	Failure error

	Faults           []Fault
	Changes          []Change
	SessionEvents    []SessionEvent
	BFDEvents        []BFDEvent
	RouteEvents      []RouteEvent
	Dumps            []Dump
	Flows            []Flow
	Arrivals         []Arrival
	Stalls           []Stall
	MachineDelays    []MachineDelay
	ConfigOperations []ConfigOperation
	Reconfigurations []Reconfiguration
	Statuses         []Status
	CardStatuses     []CardStatus
	RecoverySteps    []RecoveryStep
	Measurements     []Measurement
}

// AcceptedInvalidRoutes reports whether the routers of the run accepted martian
// prefixes and paths with an AS_SET.
func (r *Record) AcceptedInvalidRoutes() bool { return r.Version < 3 }

// Time is a wall-clock time in microseconds since the Unix epoch.
type Time int64

// Now returns the current time.
func Now() Time { return TimeOf(time.Now()) }

// TimeOf converts a time.Time. The zero time.Time becomes 0.
func TimeOf(instant time.Time) Time {
	if instant.IsZero() {
		return 0
	}
	return Time(instant.UnixMicro())
}

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// Sub returns t-other.
func (t Time) Sub(other Time) time.Duration { return time.Duration(t-other) * time.Microsecond }

// ToTime converts t to a time.Time.
func (t Time) ToTime() time.Time { return time.UnixMicro(int64(t)) }
