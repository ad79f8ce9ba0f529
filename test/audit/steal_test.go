//go:build audit

package audit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// stealTick is the unit of /proc/stat.
	stealTick = 10 * time.Millisecond
	// stealSamplerCount is more than 1, so that the stall of one CPU does not stop the sampling.
	stealSamplerCount = 2
	noCPU             = -1
)

// stall is a period for which the kernel's steal time proves that the hypervisor did not run CPU.
type stall struct {
	CPU        int
	Start, End time.Duration
}

// stealSample has the steal ticks of each CPU, as read between start and end.
type stealSample struct {
	start, end time.Duration
	ticks      map[int]int
}

// parseStealTicks stores the steal ticks of each CPU in the text of /proc/stat.
// It does not allocate, because no garbage is collected during a step.
func parseStealTicks(text []byte, ticksByCPU map[int]int) map[int]int {
	const stealColumn = 8
	for line := range bytes.Lines(text) {
		rest, isCPU := bytes.CutPrefix(line, []byte("cpu"))
		if !isCPU || bytes.HasPrefix(rest, []byte(" ")) {
			continue
		}
		var values [stealColumn + 1]int
		for column := range values {
			var field []byte
			field, rest, _ = bytes.Cut(rest, []byte(" "))
			values[column], _ = strconv.Atoi(string(field)) // The kernel prints only integers.
		}
		ticksByCPU[values[0]] = values[stealColumn]
	}
	return ticksByCPU
}

// findStalls returns only the time that a stall must have covered. The kernel counts a stall when it ends,
// which is anywhere between the two samples, and a difference of n ticks proves only n-1.
func findStalls(previous, current stealSample) (stalls []stall) {
	for cpu, ticks := range previous.ticks {
		if start := current.end - time.Duration(current.ticks[cpu]-ticks-1)*stealTick; start < previous.start {
			stalls = append(stalls, stall{cpu, start, previous.start})
		}
	}
	return stalls
}

// pollStalls returns the stalls of all CPUs until ctx ends.
func pollStalls(ctx context.Context, t *testing.T) (stalls []stall) {
	var mutex sync.Mutex
	file, err := os.Open("/proc/stat")
	if err != nil {
		t.Error(err)
		return nil
	}
	defer file.Close()
	buffer, spareTicks := make([]byte, 1<<20), map[int]int{}
	previous := stealSample{ticks: map[int]int{}}
	takeSample := func() error {
		mutex.Lock()
		defer mutex.Unlock()
		start := getTime()
		size, err := unix.Pread(int(file.Fd()), buffer, 0)
		if err != nil {
			return err
		}
		current := stealSample{start, getTime(), parseStealTicks(buffer[:size], spareTicks)}
		stalls, previous, spareTicks = append(stalls, findStalls(previous, current)...), current, previous.ticks
		return nil
	}
	var samplers sync.WaitGroup
	for index := range stealSamplerCount {
		samplers.Go(func() {
			interval := unix.NsecToTimespec(pollInterval.Nanoseconds())
			err := pinThread(index)
			for ; err == nil && ctx.Err() == nil; err = takeSample() {
				_ = unix.Nanosleep(&interval, nil) // A Go timer could be on a stalled CPU. A signal only shortens the sleep.
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	samplers.Wait()
	return stalls
}

// getThreadCPUs returns the CPUs on which a thread may run.
func getThreadCPUs(threadID int) (cpus []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(threadID, &set)
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, err
}

// pinThread restricts the calling goroutine to the CPU at index among its CPUs. Its thread ends with it.
func pinThread(index int) error {
	runtime.LockOSThread()
	cpus, err := getThreadCPUs(0)
	if err != nil {
		return err
	}
	var set unix.CPUSet
	set.Set(cpus[index%len(cpus)])
	return unix.SchedSetaffinity(0, &set)
}

// newCPUPoller returns a function that returns the CPU to which both real-time threads of card stay pinned until ctx ends, or noCPU.
func (r *router) newCPUPoller(ctx context.Context, t *testing.T, card process) func() int {
	const realTimeThreadCount = 2
	var threadIDs []int
	cpu := noCPU
	for threadID, attributes := range r.listThreads(t, card) {
		if cpus, err := getThreadCPUs(threadID); err == nil && len(cpus) == 1 && attributes.Policy == unix.SCHED_FIFO {
			threadIDs, cpu = append(threadIDs, threadID), cpus[0]
		}
	}
	if len(threadIDs) != realTimeThreadCount {
		return func() int { return noCPU }
	}
	return func() int {
		for set := new(unix.CPUSet); ctx.Err() == nil; time.Sleep(pollInterval) {
			for _, threadID := range threadIDs {
				if unix.SchedGetaffinity(threadID, set) != nil || set.Count() != 1 || !set.IsSet(cpu) {
					return noCPU
				}
			}
		}
		return cpu
	}
}

// getStalledTime returns for how much of the time from start to end any of cpus was stalled.
func getStalledTime(stalls []stall, start, end time.Duration, cpus ...int) (total time.Duration) {
	for _, s := range slices.SortedFunc(slices.Values(stalls), func(left, right stall) int { return cmp.Compare(left.Start, right.Start) }) {
		if overlapEnd := min(s.End, end); slices.Contains(cpus, s.CPU) && overlapEnd > max(s.Start, start) {
			total += overlapEnd - max(s.Start, start)
			start = overlapEnd
		}
	}
	return total
}

func TestStallCoversOnlyProvenTime(t *testing.T) {
	makeSample := func(start time.Duration, ticks int) stealSample {
		const line = "cpu%s 1 2 3 4 5 6 7 %d 0 0\n"
		text := fmt.Sprintf(strings.Repeat(line, 3)+"intr 9 9\n", " ", 100+ticks, "0", 100, "1", ticks)
		return stealSample{start * time.Millisecond, (start + 1) * time.Millisecond, parseStealTicks([]byte(text), map[int]int{})}
	}
	for _, test := range []struct {
		name     string
		current  stealSample
		expected []stall
	}{
		{"no steal time", makeSample(1005, 200), nil},
		{"one tick", makeSample(1005, 201), nil},
		{"late sample", makeSample(1060, 206), nil},
		{"six ticks", makeSample(1005, 206), []stall{{1, 956 * time.Millisecond, time.Second}}},
	} {
		if actual := findStalls(makeSample(1000, 200), test.current); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the stalls are %v, expected %v", test.name, actual, test.expected)
		}
	}
}
