package lab

import (
	"context"
	"sync"
	"time"

	"nsfr/internal/wait"

	"github.com/prometheus/procfs"
)

const (
	usageInterval = time.Second
	// usageIdleFactor keeps sampling, which walks page tables, under a tenth of one CPU.
	usageIdleFactor = 10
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
	mutex           sync.Mutex
	peakPSSBytes    int64
	cpuSecondsByPID map[int]float64
}

// MeasureUsage takes a sample. The lab also samples in the background, about
// once a second, for the peak.
func (r *Router) MeasureUsage() Usage {
	state := &r.usage
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.cpuSecondsByPID == nil {
		state.cpuSecondsByPID = map[int]float64{}
	}
	var usage Usage
	for _, process := range r.getProcesses() {
		pid, running := r.FindProcess(process)
		handle, err := procfs.NewProc(pid)
		if !running || err != nil {
			continue
		}
		stat, statErr := handle.Stat()
		memory, memoryErr := handle.ProcSMapsRollup()
		if statErr == nil && memoryErr == nil {
			usage.ProcessCount++
			usage.ThreadCount += stat.NumThreads
			usage.PSSBytes += int64(memory.Pss)
			state.cpuSecondsByPID[pid] = stat.CPUTime()
		}
	}
	for _, seconds := range state.cpuSecondsByPID {
		usage.CPUSeconds += seconds
	}
	state.peakPSSBytes = max(state.peakPSSBytes, usage.PSSBytes)
	usage.PeakPSSBytes, usage.StartCount = state.peakPSSBytes, len(state.cpuSecondsByPID)
	return usage
}

func (l *Lab) sampleUsage(ctx context.Context) error {
	for {
		for _, router := range l.Routers {
			start := time.Now()
			router.MeasureUsage()
			pause := max(usageInterval/time.Duration(len(l.Routers)), min(usageIdleFactor*time.Since(start), usageInterval))
			if err := wait.Sleep(ctx, pause); err != nil {
				return err
			}
		}
	}
}
