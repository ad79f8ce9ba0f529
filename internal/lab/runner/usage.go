package runner

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"nsfr/internal/platform/wait"
)

const (
	usageInterval = time.Second
	// minUsagePause lies between the samples of two routers, and keeps sampling near 1% of one CPU.
	minUsagePause = 100 * time.Millisecond
)

// Usage is the resource use of a router's processes, supervisor included.
type Usage struct {
	PSSBytes     int64 `json:"pss_bytes"`
	PeakPSSBytes int64 `json:"peak_pss_bytes"`
	// CPUSeconds includes dead processes up to their last sample.
	CPUSeconds   float64 `json:"cpu_seconds"`
	ProcessCount int     `json:"process_count"`
	ThreadCount  int     `json:"thread_count"`
	// StartCount is the number of different processes that the samples have seen.
	StartCount int `json:"start_count"`
}

type usageState struct {
	mutex        sync.Mutex
	peakPSSBytes int64
	// peakAnonymousBytes is the largest sample since the last call of MeasureUsage.
	peakAnonymousBytes int64
	cpuSecondsByPID    map[int]float64
}

// MeasureUsage takes a sample. The peak also covers the lab's samples of the
// anonymous memory, to which it adds the present share of files.
func (r *Router) MeasureUsage() Usage {
	state := &r.usage
	state.mutex.Lock()
	defer state.mutex.Unlock()
	var usage Usage
	var fileBytes int64
	r.visitProcessStats(func(handle procfs.Proc, stat procfs.ProcStat) {
		if memory, err := handle.ProcSMapsRollup(); err == nil {
			usage.ProcessCount++
			usage.ThreadCount += stat.NumThreads
			usage.PSSBytes += int64(memory.Pss)
			fileBytes += int64(memory.Pss) - int64(memory.Anonymous)
		}
	})
	for _, seconds := range state.cpuSecondsByPID {
		usage.CPUSeconds += seconds
	}
	state.peakPSSBytes, state.peakAnonymousBytes = max(state.peakPSSBytes, usage.PSSBytes, state.peakAnonymousBytes+fileBytes), 0
	usage.PeakPSSBytes, usage.StartCount = state.peakPSSBytes, len(state.cpuSecondsByPID)
	return usage
}

// sampleAnonymousMemory reads counters only. Measuring PSS walks the page tables
// under a lock of the process, which a thread of low priority must rarely hold.
// No two address spaces share anonymous memory, so its RSS is also its PSS.
func (r *Router) sampleAnonymousMemory() {
	r.usage.mutex.Lock()
	defer r.usage.mutex.Unlock()
	var totalBytes int64
	r.visitProcessStats(func(handle procfs.Proc, _ procfs.ProcStat) {
		if memory, err := handle.Statm(); err == nil {
			totalBytes += int64(memory.Resident-memory.Shared) * int64(os.Getpagesize())
		}
	})
	r.usage.peakAnonymousBytes = max(r.usage.peakAnonymousBytes, totalBytes)
}

// visitProcessStats notes the CPU time of each running process, and calls visit. It requires usage.mutex.
// It finds one process for each state directory, so an address space that a helper shares counts once.
func (r *Router) visitProcessStats(visit func(procfs.Proc, procfs.ProcStat)) {
	if r.usage.cpuSecondsByPID == nil {
		r.usage.cpuSecondsByPID = map[int]float64{}
	}
	for _, process := range r.getProcesses() {
		pid, running := r.FindProcess(process)
		handle, err := procfs.NewProc(pid)
		if !running || err != nil {
			continue
		}
		if stat, err := handle.Stat(); err == nil {
			r.usage.cpuSecondsByPID[pid] = stat.CPUTime()
			visit(handle, stat)
		}
	}
}

func (l *Lab) sampleUsage(ctx context.Context) error {
	for {
		for _, router := range l.Routers {
			router.sampleAnonymousMemory()
			if err := wait.Sleep(ctx, max(usageInterval/time.Duration(len(l.Routers)), minUsagePause)); err != nil {
				return err
			}
		}
	}
}
