//go:build blackbox

package record

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// cpuMonitorPriority is above that of the router's real-time threads, so that those cannot delay a monitor.
	cpuMonitorPriority = 50
	cpuMonitorInterval = 10 * time.Millisecond
	minCPUStall        = 40 * time.Millisecond
)

// getCPUWakeTimes starts a real-time thread on each CPU of the test, and returns the times at which they last woke.
var getCPUWakeTimes = sync.OnceValue(func() (wakeTimes []*atomic.Pointer[time.Time]) {
	var cpus unix.CPUSet
	unix.SchedGetaffinity(0, &cpus)
	for cpu := range getLastCPU() + 1 {
		if cpus.IsSet(cpu) {
			wakeTime := new(atomic.Pointer[time.Time])
			wakeTimes = append(wakeTimes, wakeTime)
			go monitorCPU(cpu, wakeTime)
		}
	}
	return wakeTimes
})

// monitorCPU leaves wakeTime nil if it cannot get its priority.
func monitorCPU(cpu int, wakeTime *atomic.Pointer[time.Time]) {
	runtime.LockOSThread() // The thread ends with the goroutine, and creates no other.
	var cpus unix.CPUSet
	cpus.Set(cpu)
	attributes := &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: cpuMonitorPriority}
	if unix.SchedSetaffinity(0, &cpus) != nil || unix.SchedSetAttr(0, attributes, 0) != nil {
		return
	}
	for ; ; time.Sleep(cpuMonitorInterval) {
		wakeTime.Store(new(time.Now()))
	}
}

// areAllCPUsRunning is false while a hypervisor has stopped a CPU, on which a card's BFD thread may be pinned.
func areAllCPUsRunning() bool {
	for _, wakeTime := range getCPUWakeTimes() {
		if last := wakeTime.Load(); last != nil && time.Since(*last) > minCPUStall {
			return false
		}
	}
	return true
}
