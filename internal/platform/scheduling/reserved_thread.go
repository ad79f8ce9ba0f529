package scheduling

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// getReservedThread starts a thread that keeps the initial priority and CPU
// affinity of this process, and returns its unbuffered, never closed queue.
var getReservedThread = sync.OnceValue(func() chan<- func() {
	calls := make(chan func())
	go func() {
		runtime.LockOSThread()
		for call := range calls {
			call()
		}
	}()
	return calls
})

// RunOnReservedThread calls function on the one thread that EnterBulkMode
// leaves unchanged. A process that function starts therefore has the initial
// priority and CPU affinity of this process. Calls run one at a time.
func RunOnReservedThread(function func() error) error {
	result := make(chan error, 1)
	getReservedThread() <- func() { result <- function() }
	return <-result
}

// EnterBulkMode gives every thread of this process, except the reserved one,
// the nice value BulkNice, and restricts it to cpus, or to the initial CPUs
// of the process if that is empty.
func EnterBulkMode(cpus []int) error {
	return RunOnReservedThread(func() (err error) {
		if len(cpus) == 0 {
			if cpus, err = GetAffinity(); err != nil {
				return err
			}
		}
		return forEachThread(func(threadID int) error {
			if err := lowerPriority(threadID, BulkNice); err != nil {
				return err
			}
			return setAffinity(threadID, cpus)
		}, unix.Gettid())
	})
}
