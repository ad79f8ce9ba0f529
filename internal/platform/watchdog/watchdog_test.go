package watchdog

import (
	"errors"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/platform/scheduling"
	"nsfr/internal/testutil"
)

func TestOnlyPendingWorkWithoutProgressStalls(t *testing.T) {
	t.Parallel()
	for name, getProgress := range map[string]func() (uint64, bool){
		"pending": func() (uint64, bool) { return 7, true },
		"blocked": func() (uint64, bool) { <-t.Context().Done(); return 0, false },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var watchdog Watchdog
			var counter atomic.Uint64
			watchdog.Watch("idle", time.Nanosecond, func() (uint64, bool) { return 0, false })
			watchdog.Watch("progressing", time.Nanosecond, func() (uint64, bool) { return counter.Add(1), true })
			watchdog.Watch("stopped", time.Nanosecond, getProgress)()
			watchdog.Watch(name, PollInterval+time.Millisecond, getProgress)
			if stall, isStall := errors.AsType[*StallError](watchdog.Run(t.Context())); !isStall || stall.Name != name {
				t.Errorf("Run returned %v, expected a stall of %q", stall, name)
			}
		})
	}
}

func startBusyProcess(t *testing.T, cpu int) int {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	if err := scheduling.RunWithAffinity([]int{cpu}, command.Start); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // It is killed.
	return command.Process.Pid
}

func TestWaitingForACPUIsNoStall(t *testing.T) {
	t.Parallel()
	cpu := scheduling.SelectCPU(0)
	startBusyProcess(t, cpu)
	starved, stopped := Stall{PID: startBusyProcess(t, cpu)}, Stall{PID: startBusyProcess(t, cpu)}
	if err := errors.Join(syscall.Setpriority(syscall.PRIO_PROCESS, starved.PID, 19), syscall.Kill(stopped.PID, syscall.SIGSTOP)); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		starved.Measure()
		stopped.Measure()
		time.Sleep(PollInterval)
	}
	if starvedTime, stoppedTime := starved.Measure(), stopped.Measure(); starvedTime > 3*PollInterval/2 || stoppedTime < 2*PollInterval {
		t.Errorf("in %s a starved process stalled for %s and a stopped one for %s", 3*PollInterval, starvedTime, stoppedTime)
	}
}

func TestOnlyTheCPUTimeOfOrdinaryThreadsCounts(t *testing.T) {
	const realTime, ordinary = -2, 30
	for busyPriority, expected := range map[int]time.Duration{realTime: 0, ordinary: PollInterval} {
		var stall Stall
		now, waiting := time.Now(), threadSample{isRunnable: true, priority: ordinary}
		stall.addSample(now, map[int]threadSample{1: waiting, 2: {priority: busyPriority}}, false)
		if actual := stall.addSample(now.Add(PollInterval), map[int]threadSample{1: waiting, 2: {priority: busyPriority, cpuTime: PollInterval}}, false); actual != expected {
			t.Errorf("with a busy thread of priority %d the stall is %s, expected %s", busyPriority, actual, expected)
		}
	}
}

func TestWaitsOfAnIdleProcessDoNotPostponeAStall(t *testing.T) {
	const intervalCount = 10
	var stall Stall
	var actual time.Duration
	startTime := time.Now()
	for index := range time.Duration(intervalCount + 1) {
		// Each thread waits for half of every interval to do other work, and then sleeps.
		thread := threadSample{cpuTime: index * time.Millisecond, waitTime: index * PollInterval / 2}
		threads := map[int]threadSample{1: thread, 2: thread, 3: thread}
		actual = stall.addSample(startTime.Add(index*PollInterval), threads, areThreadsIdle(threads))
	}
	if expected := intervalCount * PollInterval; actual != expected {
		t.Errorf("the stall is %s, expected %s", actual, expected)
	}
}

func TestRuntimeIsIdleOnlyWithoutARunnableGoroutine(t *testing.T) {
	var isStopped atomic.Bool
	started := make(chan struct{})
	go func() {
		for close(started); !isStopped.Load(); {
			_ = time.Now()
		}
	}()
	if <-started; isRuntimeIdle() {
		t.Error("the runtime is idle with a busy goroutine")
	}
	isStopped.Store(true)
	testutil.WaitUntil(t, "the runtime is idle", isRuntimeIdle)
}
