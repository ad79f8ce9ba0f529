//go:build audit

package audit

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

const slowPathNice, maxResponderCount = 10, 3

// listThreads returns the scheduling attributes of each thread of p by its ID.
func (r *router) listThreads(t *testing.T, p process) map[int]unix.SchedAttr {
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", r.getPID(t, p)))
	requireNoError(t, err)
	threads := map[int]unix.SchedAttr{}
	for _, entry := range entries {
		threadID, err := strconv.Atoi(entry.Name())
		requireNoError(t, err)
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil {
			threads[threadID] = *attributes
		}
	}
	return threads
}

// checkPriorities requires exactly two threads of each card and one of each processor to run above the slow path, at a
// real-time priority if and only if this user may have one. A processor has one more on each of up to three CPUs,
// which answer probes. It also has two threads that only report its exit, without a real-time priority.
func (r *router) checkPriorities(t *testing.T) {
	isPermitted := exec.Command("chrt", "--fifo", "1", "true").Run() == nil
	t.Logf("real-time priority is permitted: %t", isPermitted)
	var cpus unix.CPUSet
	requireNoError(t, unix.SchedGetaffinity(r.supervisor.Process.Pid, &cpus))
	for p := range firstCard + process(getCardCount(r.index)) {
		type counts struct{ fast, realTime int }
		actual, expected := counts{}, counts{fast: 1}
		if p < firstCard {
			expected.fast += min(maxResponderCount, cpus.Count())
		} else {
			expected.fast++ // A card forwards on one thread, and repeats its heartbeats on another.
		}
		if isPermitted {
			expected.realTime = expected.fast
		}
		if p < firstCard {
			expected.fast += 2
		}
		for _, attributes := range r.listThreads(t, p) {
			if attributes.Nice < slowPathNice {
				actual.fast++
			}
			if attributes.Policy == unix.SCHED_FIFO {
				actual.realTime++
			}
		}
		if actual != expected {
			t.Errorf("%s has the thread counts %+v, expected %+v", p, actual, expected)
		}
	}
}
