package bench

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"nsfr/internal/lab/runner"
)

const (
	// clockTicksPerSecond is USER_HZ, the unit of times in /proc.
	clockTicksPerSecond = 100
)

// cpuSample is the CPU time that the router's processes have used. Taking it locks nothing in them.
type cpuSample struct {
	time         time.Time
	secondsByPID map[int]float64
	// reapedSeconds is the whole CPU time of the supervisor's dead children, the release of their memory included.
	reapedSeconds float64
}

func (t *testbed) sampleCPU() cpuSample {
	sample := cpuSample{time: time.Now(), secondsByPID: map[int]float64{}}
	// The supervisor comes first, so that a child that dies meanwhile is not counted twice.
	for _, process := range append([]runner.Process{runner.Supervisor}, t.router.GetMembers()...) {
		pid, isRunning := t.router.FindProcess(process)
		var used unix.Timespec
		if !isRunning || unix.ClockGettime(getCPUClockID(pid), &used) != nil {
			continue
		}
		sample.secondsByPID[pid] = time.Duration(used.Nano()).Seconds()
		if process != runner.Supervisor {
			continue
		}
		if stat, err := readProcessStat(pid); err == nil {
			sample.reapedSeconds = float64(stat.CUTime+stat.CSTime) / clockTicksPerSecond
		}
	}
	return sample
}

// getCPUClockID is clock_getcpuclockid(3).
func getCPUClockID(pid int) int32 {
	const schedulerClock = 2
	return int32(^pid<<3 | schedulerClock)
}

// getSecondsSince includes a process that died after before only once the supervisor has reaped it.
func (s cpuSample) getSecondsSince(before cpuSample) (seconds float64) {
	for pid, used := range s.secondsByPID {
		seconds += used - before.secondsByPID[pid]
	}
	deadSeconds := s.reapedSeconds - before.reapedSeconds
	for pid, used := range before.secondsByPID {
		if _, isRunning := s.secondsByPID[pid]; !isRunning {
			deadSeconds -= used
		}
	}
	return seconds + max(deadSeconds, 0)
}

// getNetCPUSeconds returns the router's CPU time between two samples, less that of probes and BFD.
func (t *testbed) getNetCPUSeconds(before, after cpuSample) float64 {
	return max(after.getSecondsSince(before)-t.idleCores*after.time.Sub(before.time).Seconds(), 0)
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}
