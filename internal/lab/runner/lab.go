// Package runner runs one machine's share of a topology on real processes and
// sockets, injects faults, and records what the checker needs.
//
//	lab process (nice 15)       BGP speakers, churn, config writers, status samples
//	 ├─ probe process           emulated BFD and probe flows
//	 ├─ monitor                 stalls and steal time of the machine
//	 └─ launcher                proxies; kills everything below it when the lab is gone
//	     └─ supervisor          one for each router, with 2 processors and 8 cards
//
// Unless the machine has more than 16 routers, Start lowers the priority of the calling process
// for good. Its children keep the normal priority, in later labs of the same process too.
//
// In a lab of several machines, every machine makes the same calls. Those
// documented as collective wait for the other machines, and only one goroutine
// may make them. All other methods are safe for concurrent use, and act on this
// machine's routers only.
package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync"
	"time"

	"nsfr/internal/lab/barrier"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/launcher"
	"nsfr/internal/lab/probe"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
)

// The hidden subcommands of "nsfr lab" that a Lab runs.
const (
	LauncherCommand = "launcher"
	MonitorCommand  = "monitor"
	SaturateCommand = "saturate"
)

// Options configure a lab. The zero value runs a one-machine lab silently.
type Options struct {
	// Name names the run. It defaults to the name of the topology.
	Name string
	// Directory receives the routers' state and logs, the record and the
	// report. It defaults to a new directory under RunsDirectory.
	Directory string
	// Binary is the nsfr executable. It defaults to that of this process.
	Binary string
	// Seed determines churn, probes and config writers.
	Seed uint64
	// Hosts, Machine and Ports place a lab of several machines.
	Hosts   []netip.Addr
	Machine int
	Ports   topology.PortRange
	// Schedule, with the topology and Seed, must be equal on all machines.
	Schedule []byte
	// RouterCPUs restricts the routers, and EmulatorCPUs this process and the
	// probe process. An empty list means no restriction.
	RouterCPUs, EmulatorCPUs []int
	// StartTimeout bounds the cold start. It defaults to a time that grows with the topology.
	StartTimeout time.Duration
	// PeakChurnRate is the most changes a second that will enter at one router. The lab must have the CPU time for it.
	PeakChurnRate int
	// Progress, if not nil, receives one line for each event.
	Progress io.Writer
}

// Lab is a running lab.
type Lab struct {
	Topology  *topology.Topology
	Universe  *workload.Universe
	Recorder  *record.Recorder
	Directory string
	// Routers are the routers of this machine.
	Routers []*Router
	// dumpMutex keeps timed faults, which read-lock it, from healing during DumpTables.
	dumpMutex sync.RWMutex
	// ColdStart is the time from LaunchedAt, the launch of the first router, until all
	// have converged and have a ready standby.
	ColdStart  time.Duration
	LaunchedAt time.Time

	options         Options
	startedAt       time.Time
	machines        *barrier.Group
	launcher        *launcher.Client
	stopRoutersOnce func() error
	// routers and speakers are indexed like Topology.Routers and
	// Topology.Neighbors. The entries of other machines are nil.
	routers  []*Router
	speakers []*emulator.Speaker
	probes   *probe.Process
	// startsEmpty selects startEmpty for the cold start.
	startsEmpty bool
	// stagedBinaries maps the Value of an upgrade to the path of its staged copy.
	stagedBinaries sync.Map

	// background ends at Close, or with the first failure of a background task.
	background       context.Context
	cancelBackground context.CancelCauseFunc
	tasks            sync.WaitGroup
	// cleanups run at Close, last first.
	cleanups      []func() error
	progressMutex sync.Mutex
}

// Close ends every process of the lab. The directory stays. A failure, if not
// nil, is reported to the other machines.
func (l *Lab) Close(failure error) (err error) {
	l.cancelBackground(nil)
	l.tasks.Wait()
	l.machines.Close(failure)
	for _, cleanup := range slices.Backward(l.cleanups) {
		err = errors.Join(err, cleanup())
	}
	l.cleanups = nil
	return err
}

// SelectRouters returns the routers of this machine that target selects.
func (l *Lab) SelectRouters(target Target) ([]*Router, error) {
	selected, err := target.SelectRouters(l.Topology)
	var routers []*Router
	for _, router := range selected {
		if local := l.routers[router.Index]; local != nil {
			routers = append(routers, local)
		}
	}
	return routers, err
}

// GetSpeaker returns the speaker of a neighbor of this machine.
func (l *Lab) GetSpeaker(neighbor *topology.Neighbor) *emulator.Speaker {
	return l.speakers[neighbor.Index]
}

// WaitForMachines is collective. It returns when all machines have reached the
// step called name. It also reports the failure of a background task.
func (l *Lab) WaitForMachines(ctx context.Context, name string) error {
	_, err := l.agreeWithMachines(ctx, name, true)
	return err
}

// LeaveMachines is collective. It makes all later collective calls local, so
// that this machine carries on when others are cut off or lost.
func (l *Lab) LeaveMachines(ctx context.Context) error {
	err := l.SampleClock(ctx)
	l.machines.Close(err)
	return err
}

func (l *Lab) agreeWithMachines(ctx context.Context, name string, ready bool) (bool, error) {
	if l.background.Err() != nil {
		return false, context.Cause(l.background)
	}
	return l.machines.Agree(ctx, name, ready)
}

// Logf writes one progress line, with the time since the start of the lab.
func (l *Lab) Logf(format string, arguments ...any) {
	if l.options.Progress == nil || l.background.Err() != nil {
		return
	}
	l.progressMutex.Lock()
	defer l.progressMutex.Unlock()
	fmt.Fprintf(l.options.Progress, "%7.2fs  %s\n", time.Since(l.startedAt).Seconds(), fmt.Sprintf(format, arguments...))
}

// runInBackground runs task until it returns, the lab closes or stop is called.
// stop waits for the task.
func (l *Lab) runInBackground(task func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(l.background)
	done := make(chan struct{})
	l.tasks.Go(func() {
		defer close(done)
		defer cancel()
		if err := task(ctx); err != nil && ctx.Err() == nil {
			l.cancelBackground(err)
		}
	})
	return func() {
		cancel()
		<-done
	}
}
