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
	registerFaults(
		// Only the standard streams lie below this limit, so no closed descriptor can be reused.
		FaultKind{Name: "limit-descriptors", Target: ProcessTarget, inject: limitResource("descriptor limit", unix.RLIMIT_NOFILE, uint64(unix.Stderr)+1),
			Summary: "let the process open no file or socket until healed"},
		FaultKind{Name: "limit-memory", Target: ProcessTarget, inject: limitMemory,
			Summary: "let the process map no further memory until healed or respawned"},
	)
}

// recordImpairment records, until the fault heals, that process runs but may be unable to work.
func (i *injection) recordImpairment(process Process, cause string) {
	effect := record.Fault{Kind: record.Degradation, IsConfined: true, Description: cause + " on " + i.router.describeProcess(process)}
	if process == Supervisor || process == 1-i.router.getLastActive() {
		effect.Kind, effect.IsConfined = record.Redundant, false
	} else if process.IsCard() {
		effect.ImpairedCards = effect.ImpairedCards.With(process.GetMember())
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
	takeover := record.Fault{Kind: record.Takeover, IsResignation: true, Start: record.Now(), Description: "resignation after " + i.Kind}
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

func limitMemory(ctx context.Context, i *injection) error {
	i.router.hadMemoryLimit.Store(true)
	return limitResource("memory limit", unix.RLIMIT_DATA, 1)(ctx, i) // Linux ignores a data limit of 0.
}

// limitResource lowers the soft limit of resource in the selected processes until the fault heals.
func limitResource(cause string, resource int, limit uint64) func(context.Context, *injection) error {
	return func(ctx context.Context, i *injection) error {
		processes, err := i.Target.SelectProcesses(ctx, i.router)
		for _, process := range processes {
			pid, err := i.router.waitForProcess(ctx, process)
			if err != nil {
				return err
			}
			var original unix.Rlimit
			if err := unix.Prlimit(pid, resource, nil, &original); err != nil {
				return err
			}
			i.recordImpairment(process, cause)
			i.addRepair(func() error {
				if current, running := i.router.FindProcess(process); !running || current != pid {
					return nil
				}
				return unix.Prlimit(pid, resource, &original, nil)
			})
			if err := unix.Prlimit(pid, resource, &unix.Rlimit{Cur: limit, Max: original.Max}, nil); err != nil {
				return err
			}
		}
		return err
	}
}
