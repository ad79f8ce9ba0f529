package scheduling

import (
	"runtime"
	"slices"
	"sync"
	"testing"
)

func TestUpdateCoversAThreadThatIsBeingCreated(t *testing.T) {
	const roundCount, newThreadCount = 30, 4
	cpus, err := GetAffinity()
	if err != nil || len(cpus) < 2 {
		t.Skipf("the CPUs are %v (error %v), expected at least 2", cpus, err)
	}
	defer func() { _ = SetProcessAffinity(cpus) }()
	var locked, exited sync.WaitGroup
	checked := make(chan struct{})
	defer exited.Wait()
	defer close(checked)
	for round := range roundCount {
		locked.Add(newThreadCount)
		for range newThreadCount {
			exited.Go(func() {
				runtime.LockOSThread() // The thread ends with this goroutine.
				locked.Done()
				<-checked
			})
		}
		expected := cpus[round%2:]
		if err := SetProcessAffinity(expected); err != nil {
			t.Fatal(err)
		}
		locked.Wait()
		err := forEachThread(func(threadID int) error {
			actual, err := GetThreadAffinity(threadID)
			if err == nil && !slices.Equal(actual, expected) {
				t.Errorf("round %d: thread %d has the CPUs %v, expected %v", round, threadID, actual, expected)
			}
			return err
		})
		if err != nil {
			t.Error(err)
		}
	}
}
