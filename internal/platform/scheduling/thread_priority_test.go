package scheduling

import (
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestThreadIsPinnedOnlyAtRealTimePriority(t *testing.T) {
	runtime.LockOSThread() // The thread exits with the test.
	original, err := GetAffinity()
	if err != nil {
		t.Fatal(err)
	}
	lastCPU := original[len(original)-1]
	priority := NewThreadPriority(lastCPU)
	for _, isElevated := range []bool{true, false, true, false} {
		priority.SetElevated(isElevated)
		attributes, err := unix.SchedGetAttr(callingThread, 0)
		if err != nil {
			t.Fatal(err)
		}
		expected := original
		if isElevated && attributes.Policy == unix.SCHED_FIFO {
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
