package watchdog

import (
	"maps"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// Stall adds up the time in which a process could have made progress. That is the
// elapsed time less the time that its threads waited for a CPU, and at least the CPU
// time of those with the lowest priority. A busy fast path thus proves nothing.
//
// The threads may also have waited for a CPU on behalf of other work. An interval at
// whose end the process is idle therefore counts in full: starved work would be runnable.
type Stall struct {
	PID int

	duration time.Duration
	// The latest sample. threads is by thread ID, and nil before the first one.
	sampleTime time.Time
	threads    map[int]threadSample
}

type threadSample struct {
	isRunnable bool
	// priority is higher for a thread that gets less CPU time, as in /proc.
	priority int
	// waitTime lacks a wait that has not ended.
	cpuTime, waitTime time.Duration
}

// Reset records progress.
func (s *Stall) Reset() { *s = Stall{PID: s.PID} }

// Measure returns the time since its first call after Reset. Call it at every
// PollInterval. A longer interval counts as PollInterval, since the caller did not run.
func (s *Stall) Measure() time.Duration {
	threads := sampleThreads(s.PID)
	return s.addSample(time.Now(), threads, areThreadsIdle(threads))
}

// areThreadsIdle disregards the real-time threads, whose priority is negative.
func areThreadsIdle(threads map[int]threadSample) bool {
	for _, thread := range threads {
		if thread.isRunnable && thread.priority >= 0 {
			return false
		}
	}
	return true
}

// isRuntimeIdle reports whether no goroutine but the caller runs or could run. The states
// of the own threads cannot show that, since the caller's wakeup makes some of them runnable.
func isRuntimeIdle() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() <= 1
}

func (s *Stall) addSample(now time.Time, threads map[int]threadSample, isIdle bool) time.Duration {
	elapsed := min(now.Sub(s.sampleTime), PollInterval)
	var waitTime time.Duration
	cpuTimeByPriority := map[int]time.Duration{}
	for id, current := range threads {
		previous := s.threads[id]
		cpuTimeByPriority[current.priority] += current.cpuTime - previous.cpuTime
		waitTime += current.waitTime - previous.waitTime
		if current.isRunnable && current == previous {
			waitTime += elapsed
		}
	}
	if isIdle {
		waitTime = 0
	}
	if len(s.threads) > 0 && len(threads) > 0 {
		cpuTime := cpuTimeByPriority[slices.Max(slices.Collect(maps.Keys(cpuTimeByPriority)))]
		s.duration += min(elapsed, max(elapsed-waitTime, cpuTime))
	}
	s.sampleTime, s.threads = now, threads
	return s.duration
}

// sampleThreads omits what it cannot read, such as a thread that has just exited.
func sampleThreads(pid int) map[int]threadSample {
	samples := map[int]threadSample{}
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		status, statusError := thread.Stat()
		times, timesError := thread.Schedstat()
		if statusError == nil && timesError == nil {
			samples[thread.PID] = threadSample{
				isRunnable: status.State == "R", priority: status.Priority,
				cpuTime: time.Duration(times.RunningNanoseconds), waitTime: time.Duration(times.WaitingNanoseconds),
			}
		}
	}
	return samples
}
