package stallmonitor

import (
	"bytes"
	"log/slog"
	"os"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"nsfr/internal/record"
	"nsfr/internal/scheduling"
)

const (
	// sleepDuration is also by how much a stall can exceed its measured length. After
	// 10 ms in a system call, Go would take the thread's scheduler context away.
	sleepDuration  = 8 * time.Millisecond
	stallThreshold = 10 * time.Millisecond
	// The kernel counts steal time in ticks of 10 ms.
	stealInterval  = 250 * time.Millisecond
	stealThreshold = 20 * time.Millisecond
)

// watchCPU sleeps repeatedly on one CPU, and reports each wakeup that came late.
// The time that the thread waited behind other threads is load, and is subtracted.
func watchCPU(cpu int, delays chan<- record.MachineDelay) {
	err := scheduling.RunWithAffinity([]int{cpu}, func() error {
		statistics, err := os.Open("/proc/thread-self/schedstat")
		if err != nil {
			return err
		}
		sleep := unix.NsecToTimespec(sleepDuration.Nanoseconds())
		// Each period lies between its two readings of the wait, so a preemption cannot look like a stall.
		for waitBefore, start := readRunQueueWait(statistics), time.Now(); ; {
			_ = unix.Nanosleep(&sleep, nil) // A signal only shortens the sleep.
			nextWaitBefore, end := readRunQueueWait(statistics), time.Now()
			if lateness := end.Sub(start) - sleepDuration; lateness >= stallThreshold {
				if stall := lateness - (readRunQueueWait(statistics) - waitBefore); stall >= stallThreshold {
					due := record.TimeOf(start).Add(sleepDuration)
					delays <- record.MachineDelay{CPU: cpu, Start: due, End: due.Add(stall)}
				}
			}
			waitBefore, start = nextWaitBefore, end
		}
	})
	slog.Warn("stalls are not measured", "cpu", cpu, "error", err)
}

// readRunQueueWait returns the second field of a schedstat file: the total time
// for which the thread was runnable and did not run.
func readRunQueueWait(statistics *os.File) time.Duration {
	var buffer [64]byte
	size, _ := unix.Pread(int(statistics.Fd()), buffer[:], 0) // A thread can always read its own file.
	_, rest, _ := bytes.Cut(buffer[:max(size, 0)], []byte(" "))
	field, _, _ := bytes.Cut(rest, []byte(" "))
	nanoseconds, _ := strconv.ParseInt(string(field), 10, 64)
	return time.Duration(nanoseconds)
}

// watchStealTime reports, for each interval, the one of cpus with the most steal time.
func watchStealTime(cpus []int, delays chan<- record.MachineDelay) {
	system, err := procfs.NewDefaultFS()
	var before, after procfs.Stat
	for start := record.Now(); err == nil; time.Sleep(stealInterval) {
		after, err = system.Stat()
		largest := findLargestSteal(cpus, before, after)
		largest.Start, largest.End = start, record.Now()
		if before.CPU != nil && largest.Steal >= stealThreshold {
			delays <- largest
		}
		before, start = after, largest.End
	}
	slog.Warn("steal time is not measured", "error", err)
}

func findLargestSteal(cpus []int, before, after procfs.Stat) (largest record.MachineDelay) {
	for _, cpu := range cpus {
		seconds := after.CPU[int64(cpu)].Steal - before.CPU[int64(cpu)].Steal
		if steal := time.Duration(seconds * float64(time.Second)).Round(time.Millisecond); steal > largest.Steal {
			largest.CPU, largest.Steal = cpu, steal
		}
	}
	return largest
}
