package stallmonitor

import (
	"time"

	"github.com/prometheus/procfs"

	"nsfr/internal/lab/record"
)

// stealThreshold is two of the ticks in which the kernel counts steal time.
const stealThreshold = 20 * time.Millisecond

// stealWatcher compares successive samples of the steal time of cpus.
type stealWatcher struct {
	system    procfs.FS
	cpus      []int
	previous  procfs.Stat
	sampledAt record.Time
}

// takeDelays returns the CPU with the most steal time since the last call, if that is notable.
func (w *stealWatcher) takeDelays() (delays []record.MachineDelay) {
	current, err := w.system.Stat()
	if err != nil {
		return nil
	}
	largest := findLargestSteal(w.cpus, w.previous, current)
	if largest.Start, largest.End = w.sampledAt, record.Now(); w.sampledAt != 0 && largest.Steal >= stealThreshold {
		delays = append(delays, largest)
	}
	w.previous, w.sampledAt = current, largest.End
	return delays
}

func findLargestSteal(cpus []int, before, after procfs.Stat) (largest record.MachineDelay) {
	for _, cpu := range cpus {
		seconds := after.CPU[int64(cpu)].Steal - before.CPU[int64(cpu)].Steal
		if steal := time.Duration(seconds * float64(time.Second)).Round(time.Millisecond); steal > largest.Steal {
			largest = record.MachineDelay{Kind: record.StealTime, CPU: cpu, Steal: steal}
		}
	}
	return largest
}
