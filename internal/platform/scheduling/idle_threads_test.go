package scheduling

import (
	"os"
	"runtime"
	"sync"
	"testing"

	"nsfr/internal/testutil"
)

func TestIdleThreadsEnd(t *testing.T) {
	countThreads := func() int {
		entries, err := os.ReadDir("/proc/self/task")
		if err != nil {
			t.Fatal(err)
		}
		return len(entries)
	}
	addedCount := 100 + 4*runtime.GOMAXPROCS(0)
	var locked, unlocked sync.WaitGroup
	locked.Add(addedCount)
	for range addedCount {
		unlocked.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		})
	}
	unlocked.Wait()
	peakCount := countThreads()
	EndIdleThreads(addedCount)
	testutil.WaitUntil(t, "half of the added threads have ended", func() bool { return countThreads() <= peakCount-addedCount/2 })
}
