// Package scheduling sets the Linux scheduling priority and CPU affinity of
// this process, so that bulk work yields to forwarding and BFD. Only raising a
// priority uses a privilege, if the process has it.
//
// Linux keeps both settings for each thread, and a new thread or child process
// inherits them from the thread that creates it. An unprivileged process cannot
// raise its priority again, so start timing-critical children first.
//
// Where kernel.sched_autogroup_enabled is 1 and no CPU cgroup applies, the
// kernel first shares the CPU equally among sessions, and nice values rank only
// the threads within one session. Processes that must be ranked against each
// other therefore must not call setsid; setpgid is harmless.
package scheduling

import (
	"errors"
	"fmt"
	"os"
	"runtime/metrics"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// BulkNice is the nice value of feed generators, and of steady routing on a shared machine.
const BulkNice = 15

// SharedMachineVariable is the environment variable that is set for routers that share their CPUs.
const SharedMachineVariable = "NSFR_SHARED_MACHINE"

// IsMachineShared reports whether SharedMachineVariable is set.
func IsMachineShared() bool { return os.Getenv(SharedMachineVariable) != "" }

// KeepPriorityVariable is the environment variable that keeps a router below the other
// processes on its CPUs, such as the emulated neighbors of a test.
const KeepPriorityVariable = "NSFR_KEEP_PRIORITY"

// routerNice gives a router's processors, which rank 11 below it, the nice value 0.
const routerNice = -11

// initialNice is the nice value that this process has inherited. Reading it cannot fail.
var initialNice, _ = readNice(callingThread)

// RaiseRouterPriority gives routerNice to every thread of this process and to its future
// children, so that ordinary processes cannot starve them (journal/recovery-priority.md).
// It does nothing if the nice value is not 0, or either variable is set.
func RaiseRouterPriority() error {
	if initialNice != 0 || ranksBelowOtherProcesses() {
		return nil
	}
	return setProcessPriority(routerNice)
}

func ranksBelowOtherProcesses() bool {
	return IsMachineShared() || os.Getenv(KeepPriorityVariable) != ""
}

// GetRankedNice returns the nice value for rank, 10 or more, in this process's router. A
// router that has not inherited routerNice narrows the distance to its fast paths, to as
// little as 1, because ordinary processes would otherwise starve it.
func GetRankedNice(rank int) int {
	const maxRankReduction = 9
	if ranksBelowOtherProcesses() {
		return getUnreducedNice(rank)
	}
	return max(min(initialNice, routerNice), initialNice-maxRankReduction) + rank
}

func getUnreducedNice(rank int) int { return min(initialNice, 0) + rank }

// ShortTimeSlice lets a thread that a packet or timer wakes preempt bulk work
// (journal/card-scheduling.md).
const ShortTimeSlice = 500 * time.Microsecond

// LowerProcessPriority sets the nice value of every current and future thread
// of this process, except exemptThreadIDs. A thread whose nice value is already
// higher keeps it.
func LowerProcessPriority(nice int, exemptThreadIDs ...int) error {
	return forEachThread(func(threadID int) error { return lowerPriority(threadID, nice) }, exemptThreadIDs...)
}

// SetProcessRank gives every current and future thread but exemptThreadIDs the nice value
// for rank, or the inherited one if that is higher. Raising a priority needs a privilege.
func SetProcessRank(rank int, exemptThreadIDs ...int) error {
	return setProcessPriority(max(getUnreducedNice(rank), initialNice), exemptThreadIDs...)
}

func setProcessPriority(nice int, exemptThreadIDs ...int) error {
	return forEachThread(func(threadID int) error { return setPriority(threadID, nice) }, exemptThreadIDs...)
}

func readNice(threadID int) (int, error) {
	// The system call returns 20 - nice, so that its result is never negative.
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, threadID)
	return 20 - priority, err
}

func lowerPriority(threadID, nice int) error {
	if current, err := readNice(threadID); err == nil && current >= nice {
		return nil
	}
	return setPriority(threadID, nice)
}

func setPriority(threadID, nice int) error {
	if err := unix.Setpriority(unix.PRIO_PROCESS, threadID, nice); err != nil {
		return fmt.Errorf("set nice value %d on thread %d: %w", nice, threadID, err)
	}
	return nil
}

// SetProcessTimeSlice sets the time slice of every current and future thread of
// this process. A short slice does not change a thread's share of the CPU, but
// lets it preempt others sooner when it wakes. Linux before 6.12 ignores it.
func SetProcessTimeSlice(slice time.Duration) error {
	return forEachThread(func(threadID int) error {
		attributes, err := unix.SchedGetAttr(threadID, 0)
		if err == nil {
			attributes.Runtime = uint64(slice)
			err = unix.SchedSetAttr(threadID, attributes, 0)
		}
		if err != nil {
			return fmt.Errorf("set time slice %s on thread %d: %w", slice, threadID, err)
		}
		return nil
	})
}

// forEachThread calls update once for each thread but exemptThreadIDs. It lists the threads until it finds
// no new one, since a thread not yet updated may have created another. That one inherits its settings before
// /proc lists it, but after the runtime has counted it, so the last list must also be as long as that count.
func forEachThread(update func(threadID int) error, exemptThreadIDs ...int) error {
	const creationPollInterval, creationTimeout = 100 * time.Microsecond, time.Second
	updated, threadCount := map[int]bool{}, []metrics.Sample{{Name: "/sched/threads/total:threads"}}
	for startTime := time.Now(); ; {
		metrics.Read(threadCount)
		entries, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return fmt.Errorf("list threads: %w", err)
		}
		previousCount := len(updated)
		for _, entry := range entries {
			threadID, err := strconv.Atoi(entry.Name())
			if err != nil || updated[threadID] || slices.Contains(exemptThreadIDs, threadID) {
				continue
			}
			updated[threadID] = true
			if err := update(threadID); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
		if len(updated) > previousCount {
			continue
		}
		if uint64(len(entries)) >= threadCount[0].Value.Uint64() || time.Since(startTime) > creationTimeout {
			return nil
		}
		time.Sleep(creationPollInterval)
	}
}
