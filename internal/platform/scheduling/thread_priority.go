package scheduling

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// realTimePriority is the lowest one, so the kernel's own threads stay ahead.
	realTimePriority = 1
	elevatedNice     = -10
	// minimumTimeSlice is the shortest that Linux accepts. Among threads of one nice
	// value, the one with the shortest slice runs first.
	minimumTimeSlice = 100 * time.Microsecond
)

// ThreadPriority switches a latency-critical thread between two priorities.
type ThreadPriority struct {
	normalNice               int32
	normalCPUs, realTimeCPUs unix.CPUSet
}

// NewThreadPriority returns a ThreadPriority whose normal nice value and CPU
// affinity are the caller's.
//
// Under SCHED_FIFO the thread runs only on realTimeCPU. Linux otherwise tries to
// migrate waiting real-time threads on every context switch, which with hundreds
// of them can take most of a contended virtual machine (journal/real-time-placement.md).
func NewThreadPriority(realTimeCPU int) *ThreadPriority {
	// Neither call can fail for the caller.
	nice, _ := readNice(callingThread)
	p := &ThreadPriority{normalNice: int32(nice)}
	_ = unix.SchedGetaffinity(callingThread, &p.normalCPUs)
	p.realTimeCPUs.Set(realTimeCPU)
	return p
}

// SetElevated gives the calling thread the normal nice value with the shortest
// time slice or, if isElevated and the process is permitted, SCHED_FIFO or else a
// negative nice value. It makes only raw system calls and does not allocate.
func (p *ThreadPriority) SetElevated(isElevated bool) {
	cpus := &p.normalCPUs
	if setElevated(callingThread, p.normalNice, isElevated) {
		cpus = &p.realTimeCPUs
	}
	// If those CPUs have become unavailable, the thread keeps its affinity.
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_SETAFFINITY, callingThread, unsafe.Sizeof(*cpus), uintptr(unsafe.Pointer(cpus)))
}

// DescribePolicy returns the priority of a thread, such as "SCHED_FIFO 1" or "nice -10".
func DescribePolicy(threadID int) string {
	switch attributes, err := unix.SchedGetAttr(threadID, 0); {
	case err != nil:
		return err.Error()
	case attributes.Policy == unix.SCHED_FIFO:
		return fmt.Sprint("SCHED_FIFO ", attributes.Priority)
	default:
		return fmt.Sprint("nice ", attributes.Nice)
	}
}

// IsRealTime reports whether a thread has a real-time priority.
func IsRealTime(threadID int) bool {
	attributes, err := unix.SchedGetAttr(threadID, 0)
	return err == nil && attributes.Policy == unix.SCHED_FIFO
}

// ElevateProcess gives the priority of SetElevated(true) to every current and future
// thread of this process. Nothing limits their CPU time, so the caller must bound its work.
func ElevateProcess() error {
	nice, _ := readNice(callingThread) // It cannot fail for the caller.
	return forEachThread(func(threadID int) error {
		setElevated(threadID, int32(nice), true)
		return nil
	})
}

func setElevated(threadID int, normalNice int32, isElevated bool) (isRealTime bool) {
	candidates := []unix.SchedAttr{
		{Policy: unix.SCHED_FIFO, Priority: realTimePriority},
		{Nice: min(elevatedNice, normalNice), Runtime: uint64(minimumTimeSlice)},
		{Nice: normalNice, Runtime: uint64(minimumTimeSlice)},
	}
	if !isElevated {
		candidates = candidates[len(candidates)-1:]
	}
	for _, attributes := range candidates {
		attributes.Size = unix.SizeofSchedAttr
		if _, _, errno := unix.RawSyscall(unix.SYS_SCHED_SETATTR, uintptr(threadID), uintptr(unsafe.Pointer(&attributes)), 0); errno == 0 {
			return attributes.Policy == unix.SCHED_FIFO
		}
	}
	return false
}

// YieldCPU lets the waiting threads of the caller's priority run. It makes a raw system call.
func YieldCPU() {
	_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
}
