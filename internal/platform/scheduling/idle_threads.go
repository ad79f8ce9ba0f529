package scheduling

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// EndIdleThreads ends up to count threads that the Go runtime would keep forever. The runtime starts new ones when
// it needs them. No process that this one has started may have a parent-death signal.
func EndIdleThreads(count int) {
	isLocked, finished := make(chan struct{}), make(chan struct{})
	defer close(finished)
	for range count {
		go func() {
			runtime.LockOSThread() // The thread ends with this goroutine.
			isLocked <- struct{}{}
			if unix.Gettid() == os.Getpid() { // The main thread cannot end.
				<-finished
				runtime.UnlockOSThread()
			}
		}()
		<-isLocked
	}
}
