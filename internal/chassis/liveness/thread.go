package liveness

import (
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/fastpath"
	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/rcu"
)

// In a socketTable, these follow the sockets of the probers, which have the indexes of their members.
const (
	beatOutputIndex = fabric.ProcessorCount + fabric.MaximumCardCount + iota
	beatInputIndex
	socketCount
)

// socketTable is what a ThreadResponder publishes to its threads.
type socketTable struct {
	// sockets holds descriptors, and 0 for none.
	sockets [socketCount]int
	// watch is valid while there is a socket at beatInputIndex.
	watch *beatWatch
}

// beatWatch is the state of one call of WatchBeats.
type beatWatch struct {
	changed           *fastpath.Signal
	isLate, hasFailed atomic.Bool
	// timeout is that of the last beat, and deadline is 0 if no beat is due. Both belong to the thread.
	timeout  time.Duration
	deadline monotonic.Time
}

// Thread is the part of a ThreadResponder that runs on one fastpath.Loop. It is a fastpath.Handler.
type Thread struct {
	loop  *fastpath.Loop
	table rcu.Pointer[socketTable]
	// isFirst is set on the thread that has the beats.
	isFirst bool
	// id is the kernel's thread ID, and silenceTimeout the argument of SetBeat.
	id, silenceTimeout atomic.Int64

	// The fields below belong to the loop. nextBeatTime is 0 if lastBeat is.
	lastBeat     byte
	nextBeatTime monotonic.Time
	buffer       [64]byte
}

// SetID is the argument onStart of fastpath.Loop.RunDetached.
func (t *Thread) SetID(threadID int) { t.id.Store(int64(threadID)) }

// ReadInput answers probes, which another thread may have read already, and receives beats.
func (t *Thread) ReadInput(descriptors []int) (packetCount int, hasBacklog bool) {
	table := t.table.Acquire()
	for _, socket := range descriptors {
		switch {
		case t.isFirst && socket == table.sockets[beatInputIndex]:
			t.receiveBeats(table)
			t.loop.SetDeadline(monotonic.GetEarlierDeadline(t.nextBeatTime, table.watch.deadline))
		case slices.Contains(table.sockets[:beatOutputIndex], socket):
			if byteCount, _ := t.readSocket(socket); byteCount > 0 {
				sendByte(socket, 0)
			}
		}
	}
	t.table.Release()
	return 0, false // A count would make the loop delay the next probe, to batch it.
}

// RunTimers sends the beat that is due, and reports one that is late.
func (t *Thread) RunTimers() (next monotonic.Time) {
	table, now := t.table.Acquire(), monotonic.Now()
	silenceTimeout := time.Duration(t.silenceTimeout.Load())
	if beat := encodeBeat(silenceTimeout); beat != t.lastBeat || beat != 0 && now >= t.nextBeatTime {
		t.lastBeat, t.nextBeatTime = beat, 0
		if beat != 0 {
			t.nextBeatTime = now.Add(getBeatInterval(silenceTimeout))
		}
		if socket := table.sockets[beatOutputIndex]; socket != 0 {
			sendByte(socket, beat)
		}
	}
	next = t.nextBeatTime
	if t.isFirst && table.sockets[beatInputIndex] != 0 && table.watch.deadline != 0 {
		t.receiveBeats(table) // This thread may be the one that is late.
		watch := table.watch
		if watch.deadline != 0 && now >= watch.deadline {
			watch.deadline = now.Add(watch.timeout)
			watch.isLate.Store(true)
			watch.changed.Notify()
		}
		next = monotonic.GetEarlierDeadline(next, watch.deadline)
	}
	t.table.Release()
	return next
}

func (t *Thread) receiveBeats(table *socketTable) {
	watch := table.watch
	switch byteCount, hasFailed := t.readSocket(table.sockets[beatInputIndex]); {
	case hasFailed:
		watch.deadline = 0
		watch.hasFailed.Store(true)
		watch.changed.Notify()
	case byteCount > 0:
		watch.timeout, watch.deadline = decodeBeat(t.buffer[byteCount-1]), 0
		if watch.timeout > 0 {
			watch.deadline = monotonic.Now().Add(watch.timeout)
		}
		if watch.isLate.Swap(false) {
			watch.changed.Notify()
		}
	}
}

// readSocket fills t.buffer. It stops watching a socket that has failed or ended.
func (t *Thread) readSocket(socket int) (byteCount int, hasFailed bool) {
	count, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(socket), uintptr(unsafe.Pointer(&t.buffer)), uintptr(len(t.buffer)))
	switch {
	case errno == unix.EAGAIN:
		return 0, false
	case errno != 0 || count == 0:
		t.loop.Unwatch(socket)
		return 0, true
	default:
		return int(count), false
	}
}

// sendByte ignores errors: a full socket has unread bytes, and the peer notices a broken one.
func sendByte(socket int, data byte) {
	const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, uintptr(socket), uintptr(unsafe.Pointer(&data)), 1, flags, 0, 0)
}
