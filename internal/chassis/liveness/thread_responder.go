package liveness

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/fastpath"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/tcp"
)

// ThreadResponder is a Responder on fast-path threads. A hypervisor can stop one CPU for longer than the silence
// timeout, so every thread watches the socket of every prober, from a CPU of its own. Only the first one sends or
// receives beats, and the others run only for a probe.
type ThreadResponder struct {
	threads []*Thread

	// mutex serializes the changes of table.
	mutex    sync.Mutex
	table    socketTable
	isClosed bool
}

// NewThreadResponder returns a responder, and one Thread for each of loops.
func NewThreadResponder(loops []*fastpath.Loop) (*ThreadResponder, []*Thread) {
	responder := &ThreadResponder{}
	for index, loop := range loops {
		thread := &Thread{loop: loop, isFirst: index == 0}
		thread.table.Replace(new(socketTable))
		responder.threads = append(responder.threads, thread)
	}
	return responder, slices.Clone(responder.threads)
}

// ServeProbes implements Responder. The member dials again after an error.
func (r *ThreadResponder) ServeProbes(connection net.Conn, from fabric.Member) {
	_, _ = r.takeSocket(connection, int(from), r.threads, nil)
}

// ServeBeats implements Responder. The standby dials again after an error.
func (r *ThreadResponder) ServeBeats(connection net.Conn, _ fabric.Member) {
	_, _ = r.takeSocket(connection, beatOutputIndex, nil, nil)
}

// WatchBeats implements Responder. A goroutine would cost five wakeups for each beat, and the thread costs one.
func (r *ThreadResponder) WatchBeats(ctx context.Context, socket tcp.Conn, report func(isLate bool)) error {
	changed, err := fastpath.NewSignal()
	if err != nil {
		return errors.Join(err, socket.Close())
	}
	defer changed.Close()
	watch := &beatWatch{changed: changed}
	release, err := r.takeSocket(socket, beatInputIndex, r.threads[:1], watch)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	changed.Serve(ctx, func() {
		if watch.hasFailed.Load() {
			cancel(io.EOF)
			return
		}
		report(watch.isLate.Load())
	})
	return context.Cause(ctx)
}

// takeSocket moves connection out of the Go runtime, to index in the table, where readers watch it. It stays open until
// it is replaced, or until the call of release. watch is nil for an accepted connection, which gets the first byte.
func (r *ThreadResponder) takeSocket(connection net.Conn, index int, readers []*Thread, watch *beatWatch) (release func(), err error) {
	original := tcp.Unwrap(connection).(tcp.Conn)
	defer original.Close()
	socket, err := tcp.DuplicateSocket(original)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return nil, errors.Join(net.ErrClosed, unix.Close(socket))
	}
	if watch == nil {
		sendByte(socket, 0)
	} else {
		r.table.watch = watch
	}
	r.replaceSocket(index, socket)
	for _, thread := range readers {
		err = errors.Join(err, thread.loop.Watch(socket))
	}
	if err != nil {
		r.replaceSocket(index, 0)
	}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.table.watch == watch {
			r.replaceSocket(index, 0)
		}
	}, err
}

// replaceSocket closes the previous socket once no thread can use it. It requires mutex.
func (r *ThreadResponder) replaceSocket(index, socket int) {
	previous := r.table.sockets[index]
	r.table.sockets[index] = socket
	for _, thread := range r.threads {
		if previous != 0 { // A thread does not read a socket that its table lacks, so it would spin on that socket's input.
			thread.loop.Unwatch(previous)
		}
		thread.table.Replace(new(r.table))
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
	for index := range r.table.sockets {
		r.replaceSocket(index, 0)
	}
}

// SetBeat implements Responder.
func (r *ThreadResponder) SetBeat(silenceTimeout time.Duration) {
	r.threads[0].silenceTimeout.Store(int64(silenceTimeout))
	r.threads[0].loop.Wake()
}

// IsRealTime implements Responder.
func (r *ThreadResponder) IsRealTime() bool {
	return fastpath.CanDetach && scheduling.IsRealTime(int(r.threads[0].id.Load()))
}
