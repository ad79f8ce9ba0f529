package scheduling

import (
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestElevatedThreadIsRealTimeAndPinned(t *testing.T) {
	runtime.LockOSThread() // The thread exits with the test.
	original, err := GetAffinity()
	if err != nil {
		t.Fatal(err)
	}
	lastCPU := original[len(original)-1]
	priority := NewThreadPriority(lastCPU)
	// The test takes the priority itself, to learn whether the process may.
	isPermitted := unix.SchedSetAttr(callingThread, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: realTimePriority}, 0) == nil
	for _, isElevated := range []bool{false, true, false, true, false} {
		priority.SetElevated(isElevated)
		attributes, err := unix.SchedGetAttr(callingThread, 0)
		if err != nil {
			t.Fatal(err)
		}
		// Linux reports the time slice from 6.12 on.
		isRealTime := attributes.Policy == unix.SCHED_FIFO
		if isRealTime != (isElevated && isPermitted) || !isRealTime && attributes.Runtime != 0 && attributes.Runtime != uint64(minimumTimeSlice) {
			t.Errorf("isElevated %t, isPermitted %t: the attributes are %+v", isElevated, isPermitted, attributes)
		}
		expected := original
		if isRealTime {
			expected = []int{lastCPU}
		}
		if current, _ := GetAffinity(); !slices.Equal(current, expected) {
			t.Errorf("isElevated %t, policy %d: affinity is %v, expected %v", isElevated, attributes.Policy, current, expected)
		}
	}
}

func TestSiblingsGetEachCPUOnce(t *testing.T) {
	cpus, err := GetAffinity()
	if err != nil {
		t.Fatal(err)
	}
	var selected []int
	for siblingIndex := range cpus {
		selected = append(selected, SelectCPU(siblingIndex))
	}
	if slices.Sort(selected); !slices.Equal(selected, cpus) {
		t.Errorf("selected CPUs are %v, expected %v", selected, cpus)
	}
}
