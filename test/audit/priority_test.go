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

// checkPriorities requires exactly one thread of each process to run above the
// slow path, at a real-time priority if and only if this user may have one.
func (r *router) checkPriorities(t *testing.T) {
	const slowPathNice = 10
	isPermitted := exec.Command("chrt", "--fifo", "1", "true").Run() == nil
	t.Logf("real-time priority is permitted: %t", isPermitted)
	for p := range firstCard + cardCount {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", r.getPID(t, p)))
		requireNoError(t, err)
		var fastThreads []unix.SchedAttr
		for _, thread := range threads {
			threadID, err := strconv.Atoi(thread.Name())
			requireNoError(t, err)
			if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Nice < slowPathNice {
				fastThreads = append(fastThreads, *attributes)
			}
		}
		if len(fastThreads) != 1 || (fastThreads[0].Policy == unix.SCHED_FIFO) != isPermitted {
			t.Errorf("%s has the threads %+v below nice %d, expected one with real-time priority %t", p, fastThreads, slowPathNice, isPermitted)
		}
	}
}
