package record

import (
	"slices"
	"sync"
	"time"

	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
)

// Recorder accumulates the record of one machine in memory. It is safe for
// concurrent use.
type Recorder struct {
	machine  int
	universe *workload.Universe
	sampling Sampling

	mutex sync.Mutex
	// record holds the events that the Recorder's methods create, and parts the
	// arguments of Add. Growing one slice of millions of events is a copy that
	// cannot be preempted, and stops the process at the next garbage collection.
	record           Record
	parts            []*Record
	churnHistories   map[string]workload.History
	clock            []ClockSample
	abortedAt        Time
	failure          string
	dumpCounts       map[dumpSeries]uint64
	lastConvergences map[string]Time
	// lastStatuses indexes Record.Statuses by router name.
	lastStatuses  map[string]int
	lastCards     map[cardKey]lastCardStatus
	recordedSteps map[RecoveryStep]bool
}

// ClockSample states that the clock of machine 0 was ahead of this machine's by
// Offset, with an error of at most Uncertainty (half the round trip).
type ClockSample struct {
	Offset      time.Duration `json:"offset"`
	Uncertainty time.Duration `json:"uncertainty"`
}

// NewRecorder starts the record of a run called name on one machine of network.
func NewRecorder(name string, network *topology.Topology, universe *workload.Universe, machine int) *Recorder {
	return &Recorder{
		machine: machine, universe: universe, sampling: ChooseSampling(network, universe.Len()),
		record:     Record{Version: Version, Name: name, Topology: network, Universe: universe, Machines: []int{machine}, Start: Now()},
		dumpCounts: map[dumpSeries]uint64{}, lastConvergences: map[string]Time{}, lastStatuses: map[string]int{},
		lastCards:     map[cardKey]lastCardStatus{},
		recordedSteps: map[RecoveryStep]bool{}, churnHistories: map[string]workload.History{},
	}
}

// GetSampling returns the sampling of the record.
func (r *Recorder) GetSampling() Sampling { return r.sampling }

// Add appends every event of added, which the caller must not change afterwards.
func (r *Recorder) Add(added *Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.ContainsFunc(streams, func(events stream) bool { return events.count(added) > 0 }) {
		r.parts = append(r.parts, added)
	}
}

// AddFault records a fault. The returned function sets its End to the current time.
func (r *Recorder) AddFault(fault Fault) (markRepaired func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := len(r.record.Faults)
	r.record.Faults = append(r.record.Faults, fault)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.record.Faults[index].End = Now()
	}
}

// RouterState is the latest that a Recorder holds about one router.
type RouterState struct {
	Status Status
	// FailedAt is the start of the last fault of the active processor.
	FailedAt Time
	// ConvergedAt is the time up to which the last converged dump had to reflect every event.
	ConvergedAt Time
}

// GetRouterState returns zero values for what has not been recorded.
func (r *Recorder) GetRouterState(name string) RouterState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := RouterState{ConvergedAt: r.lastConvergences[name]}
	if index, found := r.lastStatuses[name]; found {
		state.Status = r.record.Statuses[index]
	}
	for _, fault := range r.record.Faults {
		if fault.Router == name && fault.Kind.FailsActiveProcessor() {
			state.FailedAt = max(state.FailedAt, fault.Start)
		}
	}
	return state
}

// AddConfigOperation records a commit attempt or a read.
func (r *Recorder) AddConfigOperation(operation ConfigOperation) {
	r.Add(&Record{ConfigOperations: []ConfigOperation{operation}})
}

// AddReconfiguration records a commit that changes routing.
func (r *Recorder) AddReconfiguration(change Reconfiguration) {
	r.Add(&Record{Reconfigurations: []Reconfiguration{change}})
}

// AddMeasurement records the current value of name. router may be empty.
func (r *Recorder) AddMeasurement(name, router string, value float64) {
	r.Add(&Record{Measurements: []Measurement{{Name: name, Router: router, Time: Now(), Value: value}}})
}

// AddClockSample records a comparison with the clock of machine 0. Every other
// machine needs one, and should take one at each end of the run to bound drift.
func (r *Recorder) AddClockSample(sample ClockSample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.clock = append(r.clock, sample)
}

// GetRecord returns what has been recorded so far. The result is read-only.
func (r *Recorder) GetRecord() *Record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	snapshot := r.record
	for _, stream := range streams {
		stream.concatenate(&snapshot, r.parts)
	}
	snapshot.End = Now()
	return &snapshot
}
