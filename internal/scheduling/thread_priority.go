package scheduling

import (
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
	normalNice int32
}

// GetThreadPriority returns a ThreadPriority whose normal nice value is the caller's.
func GetThreadPriority() ThreadPriority {
	nice, _ := readNice(callingThread) // It cannot fail for the caller.
	return ThreadPriority{normalNice: int32(nice)}
}

// SetElevated gives the calling thread the normal nice value with the shortest
// time slice or, if isElevated and the process is permitted, SCHED_FIFO or else a
// negative nice value. It makes only raw system calls and does not allocate.
func (p ThreadPriority) SetElevated(isElevated bool) { p.setElevated(callingThread, isElevated) }

// ElevateProcess is SetElevated(true) for every current and future thread of this
// process. Nothing limits their CPU time, so the caller must bound its work.
func ElevateProcess() error {
	priority := GetThreadPriority()
	return forEachThread(func(threadID int) error {
		priority.setElevated(threadID, true)
		return nil
	})
}

func (p ThreadPriority) setElevated(threadID int, isElevated bool) {
	candidates := []unix.SchedAttr{
		{Policy: unix.SCHED_FIFO, Priority: realTimePriority},
		{Nice: min(elevatedNice, p.normalNice), Runtime: uint64(minimumTimeSlice)},
		{Nice: p.normalNice, Runtime: uint64(minimumTimeSlice)},
	}
	if !isElevated {
		candidates = candidates[len(candidates)-1:]
	}
	for _, attributes := range candidates {
		attributes.Size = unix.SizeofSchedAttr
		if _, _, errno := unix.RawSyscall(unix.SYS_SCHED_SETATTR, uintptr(threadID), uintptr(unsafe.Pointer(&attributes)), 0); errno == 0 {
			return
		}
	}
}
