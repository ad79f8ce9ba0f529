package scheduling

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// callingThread is the thread ID by which a system call names its caller.
const callingThread = 0

// GetAffinity returns the CPUs that the caller may run on, in ascending order.
func GetAffinity() ([]int, error) { return GetThreadAffinity(callingThread) }

// GetThreadAffinity is GetAffinity for any thread.
func GetThreadAffinity(threadID int) ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(threadID, &set); err != nil {
		return nil, fmt.Errorf("get CPU affinity: %w", err)
	}
	cpus := make([]int, 0, set.Count())
	for cpu := 0; len(cpus) < cap(cpus); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// SelectCPU returns one of the caller's CPUs. Children of one process with consecutive
// values of siblingIndex get consecutive CPUs, from a first one that depends on the parent.
func SelectCPU(siblingIndex int) int {
	cpus, err := GetAffinity()
	if err != nil {
		return 0 // The machine has more CPUs than a unix.CPUSet holds.
	}
	first := rand.New(rand.NewPCG(uint64(os.Getppid()), 0)).IntN(len(cpus))
	return cpus[(first+siblingIndex)%len(cpus)]
}

// SetProcessAffinity restricts every current and future thread of this process to cpus.
func SetProcessAffinity(cpus []int) error {
	return forEachThread(func(threadID int) error { return setAffinity(threadID, cpus) })
}

// RunWithAffinity calls function on a thread that is restricted to cpus. A
// process that function starts inherits the restriction from its first
// instruction on, so its Go runtime sizes GOMAXPROCS to match:
//
//	err := scheduling.RunWithAffinity(cpus, command.Start)
func RunWithAffinity(cpus []int, function func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := GetAffinity()
	if err != nil {
		return err
	}
	if err := setAffinity(callingThread, cpus); err != nil {
		return err
	}
	return errors.Join(function(), setAffinity(callingThread, original))
}

func setAffinity(threadID int, cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(threadID, &set); err != nil {
		return fmt.Errorf("set CPU affinity to %v: %w", cpus, err)
	}
	return nil
}
