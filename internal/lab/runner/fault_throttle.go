package runner

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"

	"nsfr/internal/lab/record"
	"nsfr/internal/platform/scheduling"
)

// throttleSlice is about as long as a hypervisor runs another guest.
const throttleSlice = 10 * time.Millisecond

func init() {
	registerFaults(FaultKind{Name: "throttle", Target: ProcessTarget, inject: throttleProcesses,
		Summary: "stop the processes for 10 ms in every 20 ms until healed"})
}

// throttleProcesses takes its phase from the clock, so that the processes of all routers stop together, as on one machine.
func throttleProcesses(ctx context.Context, i *injection) error {
	processes, err := i.Target.SelectProcesses(ctx, i.router)
	if err != nil {
		return err
	}
	var handles []*os.Process
	for _, process := range processes {
		pid, err := i.router.waitForProcess(ctx, process)
		if err != nil {
			return err
		}
		handle, _ := os.FindProcess(pid) // It cannot fail on Linux.
		handles = append(handles, handle)
	}
	signalAll := func(signal syscall.Signal) {
		for _, handle := range handles {
			_ = handle.Signal(signal) // Another fault may have ended the process.
		}
	}
	i.recordLastingEffect(record.Fault{Kind: record.Redundant, Description: "half of the CPU time withheld", StarvesCPU: true})
	stop := i.lab.runInBackground(func(ctx context.Context) error {
		// At the lab's priority, SIGCONT is late whenever the other routers are busy. The thread ends with the goroutine.
		runtime.LockOSThread()
		scheduling.NewThreadPriority(scheduling.SelectCPU(0)).SetElevated(true)
		for ctx.Err() == nil {
			start := time.Now().Truncate(2 * throttleSlice).Add(2 * throttleSlice)
			sleepThreadUntil(start)
			signalAll(syscall.SIGSTOP)
			sleepThreadUntil(start.Add(throttleSlice))
			signalAll(syscall.SIGCONT)
		}
		return ctx.Err()
	})
	i.addRepair(func() error {
		stop()
		return nil
	})
	return nil
}

// sleepThreadUntil uses no timer of the runtime, which a thread of lower priority would have to fire.
func sleepThreadUntil(deadline time.Time) {
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		_ = syscall.Nanosleep(new(syscall.NsecToTimespec(remaining.Nanoseconds())), nil) // A signal only ends it early.
	}
}
