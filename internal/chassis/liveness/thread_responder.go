package liveness

import (
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/fastpath"
	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/rcu"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/tcp"
)

// socketTable holds a descriptor for each member, or 0.
type socketTable [fabric.ProcessorCount + fabric.MaximumCardCount]int

// ThreadResponder is a Responder on fast-path threads. A hypervisor can stop one CPU for longer than the silence
// timeout, so every thread watches every socket, from a CPU of its own. Only the first one beats, and the others
// run only for a probe.
type ThreadResponder struct {
	threads []*Thread

	// mutex serializes the changes of sockets.
	mutex    sync.Mutex
	sockets  socketTable
	isClosed bool
}

// Thread is the part of a ThreadResponder that runs on one fastpath.Loop. It is a fastpath.Handler.
type Thread struct {
	loop    *fastpath.Loop
	standby fabric.Member
	sockets rcu.Pointer[socketTable]
	// id is the kernel's thread ID, and beatInterval is 0 without beats.
	id, beatInterval atomic.Int64

	// The fields below belong to the loop.
	beatTime monotonic.Time
	buffer   [64]byte
}

// NewThreadResponder returns the responder of processor self, and one Thread for each of loops.
func NewThreadResponder(self fabric.Member, loops []*fastpath.Loop) (*ThreadResponder, []*Thread) {
	responder := &ThreadResponder{}
	for _, loop := range loops {
		thread := &Thread{loop: loop, standby: 1 - self}
		thread.sockets.Replace(new(socketTable))
		responder.threads = append(responder.threads, thread)
	}
	return responder, slices.Clone(responder.threads)
}

// Serve implements Responder. The socket leaves the Go runtime, and stays open until it is replaced.
func (r *ThreadResponder) Serve(connection net.Conn, from fabric.Member) {
	original := tcp.Unwrap(connection).(tcp.Conn)
	defer original.Close()
	socket, err := tcp.DuplicateSocket(original)
	if err != nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		_ = unix.Close(socket) // It is open.
		return
	}
	r.replaceSocket(from, socket)
	for _, thread := range r.threads {
		err = errors.Join(err, thread.loop.Watch(socket))
	}
	if err != nil {
		r.replaceSocket(from, 0) // The member dials again.
		return
	}
	sendByte(socket)
}

// replaceSocket closes the previous socket once no thread can use it. It requires mutex.
func (r *ThreadResponder) replaceSocket(member fabric.Member, socket int) {
	previous := r.sockets[member]
	r.sockets[member] = socket
	for _, thread := range r.threads {
		thread.sockets.Replace(new(r.sockets))
		if previous != 0 {
			thread.loop.Unwatch(previous)
		}
	}
	if previous != 0 {
		_ = unix.Close(previous) // It is open.
	}
}

// Close closes the sockets. It precedes the Close of the loops.
func (r *ThreadResponder) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	for member := range fabric.Member(len(r.sockets)) {
		r.replaceSocket(member, 0)
	}
}

// SetBeat implements Responder.
func (r *ThreadResponder) SetBeat(silenceTimeout time.Duration) {
	r.threads[0].beatInterval.Store(int64(getBeatInterval(silenceTimeout)))
	r.threads[0].loop.Wake()
}

// IsRealTime implements Responder.
func (r *ThreadResponder) IsRealTime() bool {
	return fastpath.CanDetach && scheduling.IsRealTime(int(r.threads[0].id.Load()))
}

// SetID is the argument onStart of fastpath.Loop.RunDetached.
func (t *Thread) SetID(threadID int) { t.id.Store(int64(threadID)) }

// ReadInput answers probes. Another thread may have read them already.
func (t *Thread) ReadInput(descriptors []int) (packetCount int, hasBacklog bool) {
	sockets := t.sockets.Acquire()
	for _, socket := range descriptors {
		if !slices.Contains(sockets[:], socket) {
			continue
		}
		byteCount, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(socket), uintptr(unsafe.Pointer(&t.buffer)), uintptr(len(t.buffer)))
		switch {
		case errno == unix.EAGAIN:
		case errno != 0 || byteCount == 0:
			t.loop.Unwatch(socket)
		default:
			sendByte(socket)
		}
	}
	t.sockets.Release()
	return 0, false // A count would make the loop delay the next probe, to batch it.
}

// RunTimers sends the beat that is due.
func (t *Thread) RunTimers() (next monotonic.Time) {
	interval, now := time.Duration(t.beatInterval.Load()), monotonic.Now()
	if interval == 0 {
		return 0
	}
	if now.Sub(t.beatTime) >= interval {
		t.beatTime = now
		if socket := t.sockets.Acquire()[t.standby]; socket != 0 {
			sendByte(socket)
		}
		t.sockets.Release()
	}
	return t.beatTime.Add(interval)
}

// sendByte ignores errors: a full socket has unread bytes, and the peer notices a broken one.
func sendByte(socket int) {
	const flags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	var data byte
	_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, uintptr(socket), uintptr(unsafe.Pointer(&data)), 1, flags, 0, 0)
}
