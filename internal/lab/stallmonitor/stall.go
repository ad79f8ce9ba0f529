package stallmonitor

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/lab/record"
	"nsfr/internal/platform/fastpath"
	"nsfr/internal/platform/monotonic"
)

const (
	// wakeupInterval is also by how much a stall can exceed its measured length.
	wakeupInterval = 20 * time.Millisecond
	stallThreshold = 10 * time.Millisecond
	// stallCapacity exceeds the stalls that fit in several reportIntervals.
	stallCapacity = 256
)

// stallWatcher wakes periodically on one CPU, and notes each wakeup that came late.
// The time that its thread waited behind other threads is load, and is subtracted.
// It measures nothing in a build without fastpath.CanDetach, or on a kernel without schedstat files.
type stallWatcher struct {
	cpu int
	// statistics is the descriptor of the thread's schedstat file, or 0.
	statistics atomic.Int64
	// stalls is a ring, of which RunTimers has filled stallCount entries and takeDelays has read takenCount.
	stalls     [stallCapacity]struct{ start, duration atomic.Int64 }
	stallCount atomic.Int64
	takenCount int64

	// The fields below belong to RunTimers.
	dueAt      monotonic.Time
	waitBefore time.Duration
	buffer     [64]byte
}

func (w *stallWatcher) run(ctx context.Context) error {
	loop, err := fastpath.NewLoop()
	if err != nil {
		return err
	}
	return errors.Join(loop.RunDetached(ctx, w, w.cpu, w.attachThread), loop.Close())
}

func (w *stallWatcher) attachThread(threadID int) {
	var cpus unix.CPUSet
	cpus.Set(w.cpu)
	descriptor, err := unix.Open(fmt.Sprintf("/proc/self/task/%d/schedstat", threadID), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil && unix.SchedSetaffinity(threadID, &cpus) == nil {
		w.statistics.Store(int64(descriptor))
	}
}

// ReadInput implements fastpath.Handler.
func (w *stallWatcher) ReadInput([]int) (packetCount int, hasBacklog bool) { return 0, false }

// RunTimers implements fastpath.Handler. A period lies between its two readings
// of the wait, so a preemption cannot look like a stall.
func (w *stallWatcher) RunTimers() (next monotonic.Time) {
	if w.statistics.Load() == 0 {
		return monotonic.Now().Add(wakeupInterval)
	}
	nextWaitBefore, now := w.readRunQueueWait(), monotonic.Now()
	if lateness := now.Sub(w.dueAt); w.dueAt != 0 && lateness >= stallThreshold {
		if duration := lateness - (w.readRunQueueWait() - w.waitBefore); duration >= stallThreshold {
			stall := &w.stalls[w.stallCount.Load()%stallCapacity]
			stall.start.Store(int64(w.dueAt))
			stall.duration.Store(int64(duration))
			w.stallCount.Add(1)
		}
	}
	w.waitBefore, w.dueAt = nextWaitBefore, now.Add(wakeupInterval)
	return w.dueAt
}

// readRunQueueWait returns the second field of the schedstat file: the total time
// for which the thread was runnable and did not run.
func (w *stallWatcher) readRunQueueWait() (wait time.Duration) {
	// A thread can always read its own file.
	_, _, _ = unix.RawSyscall6(unix.SYS_PREAD64, uintptr(w.statistics.Load()), uintptr(unsafe.Pointer(&w.buffer)), uintptr(len(w.buffer)), 0, 0, 0)
	spaceCount := 0
	for _, character := range &w.buffer {
		if character == ' ' {
			spaceCount++
		} else if spaceCount == 1 {
			wait = 10*wait + time.Duration(character-'0')
		}
	}
	return wait
}

// takeDelays returns the stalls since its last call.
func (w *stallWatcher) takeDelays() (delays []record.MachineDelay) {
	count := w.stallCount.Load()
	for w.takenCount = max(w.takenCount, count-stallCapacity); w.takenCount < count; w.takenCount++ {
		stall := &w.stalls[w.takenCount%stallCapacity]
		start := record.TimeOf(monotonic.Time(stall.start.Load()).ToWallClock())
		delays = append(delays, record.MachineDelay{Kind: record.CPUStall, CPU: w.cpu, Start: start, End: start.Add(time.Duration(stall.duration.Load()))})
	}
	return delays
}
