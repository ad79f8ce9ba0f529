package runner

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/lab/record"
	"nsfr/internal/platform/wait"
)

const resignationPollInterval = 10 * time.Millisecond

func init() {
	registerFaults(FaultKind{Name: "limit-descriptors", Target: ProcessTarget, inject: limitDescriptors,
		Summary: "let the process open no file or socket until healed"})
}

// recordImpairment records, until the fault heals, that process runs but may be unable to work.
func (i *injection) recordImpairment(process Process, cause string) {
	effect := record.Fault{Kind: record.Degradation, Description: cause + " on " + i.router.describeProcess(process)}
	if process == Supervisor || process == 1-i.router.getLastActive() {
		effect.Kind = record.Redundant
	}
	i.recordLastingEffect(effect)
	if process == i.router.getLastActive() {
		i.effectEnds = append(i.effectEnds, i.watchResignation())
	}
}

// watchResignation records a takeover if the active processor yields before stop is called.
// The takeover starts at that processor's last answer, which may be long after the fault.
func (i *injection) watchResignation() (stop func()) {
	router, epoch := i.router, i.router.lastRedundancy.Load().Epoch
	takeover := record.Fault{Kind: record.Takeover, Start: record.Now(), Description: "resignation after " + i.Kind}
	poll := func(ctx context.Context) (hasResigned bool) {
		now := record.Now()
		redundancy, err := router.getRedundancy(ctx)
		if err == nil && redundancy.Epoch == epoch {
			takeover.Start, takeover.NonstopRoutingReady = now, redundancy.NonstopRoutingReady
		}
		return err == nil && redundancy.Epoch != epoch
	}
	recordTakeover := sync.OnceFunc(func() { i.lab.recordFault(router, takeover)() })
	stopPolling := i.lab.runInBackground(func(ctx context.Context) error {
		for !poll(ctx) {
			if err := wait.Sleep(ctx, resignationPollInterval); err != nil {
				return err
			}
		}
		recordTakeover()
		return nil
	})
	return func() {
		if stopPolling(); poll(i.lab.background) {
			recordTakeover()
		}
	}
}

func limitDescriptors(ctx context.Context, i *injection) error {
	processes, err := i.Target.SelectProcesses(ctx, i.router)
	for _, process := range processes {
		pid, err := i.router.waitForProcess(ctx, process)
		if err != nil {
			return err
		}
		var original unix.Rlimit
		if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &original); err != nil {
			return err
		}
		i.recordImpairment(process, "descriptor limit")
		i.addRepair(func() error {
			if current, running := i.router.FindProcess(process); !running || current != pid {
				return nil
			}
			return unix.Prlimit(pid, unix.RLIMIT_NOFILE, &original, nil)
		})
		// Only the standard streams lie below this limit, so no closed descriptor can be reused.
		if err := unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: uint64(unix.Stderr) + 1, Max: original.Max}, nil); err != nil {
			return err
		}
	}
	return err
}
