package liveness

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

// VirtualResponder is the Responder of the simulator, which has no threads or descriptors. It takes no lock, so the
// simulator delays it as little as a real-time thread.
type VirtualResponder struct {
	ctx            context.Context
	silenceTimeout atomic.Int64
	changed        wait.Signal
	standby        atomic.Pointer[net.Conn]
}

// StartVirtualResponder returns a responder that works until ctx ends.
func StartVirtualResponder(ctx context.Context) *VirtualResponder {
	responder := &VirtualResponder{ctx: ctx, changed: wait.NewSignal()}
	go responder.sendBeats()
	return responder
}

// ServeProbes implements Responder.
func (r *VirtualResponder) ServeProbes(connection net.Conn, _ fabric.Member) {
	socket := tcp.Unwrap(connection)
	defer socket.Close()
	defer context.AfterFunc(r.ctx, func() { socket.Close() })()
	for buffer, err := make([]byte, 64), error(nil); err == nil; _, err = socket.Read(buffer) {
		_, _ = socket.Write([]byte{0}) // The read reports a broken connection.
	}
}

// ServeBeats implements Responder.
func (r *VirtualResponder) ServeBeats(connection net.Conn, _ fabric.Member) {
	socket := tcp.Unwrap(connection)
	_, _ = socket.Write([]byte{0}) // The standby replaces a broken connection.
	if previous := r.standby.Swap(&socket); previous != nil {
		(*previous).Close()
	}
}

// WatchBeats implements Responder.
func (*VirtualResponder) WatchBeats(ctx context.Context, socket tcp.Conn, report func(isLate bool)) error {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	var timeout time.Duration
	for buffer, wasLate := make([]byte, 64), false; ; {
		var deadline time.Time
		if timeout > 0 {
			deadline = time.Now().Add(timeout)
		}
		_ = socket.SetReadDeadline(deadline) // The read reports a closed socket.
		byteCount, err := socket.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			byteCount, err = tcp.ReadAvailable(socket, buffer)
		}
		if err != nil {
			return err
		}
		isLate := byteCount == 0
		if !isLate {
			timeout = decodeBeat(buffer[byteCount-1])
		}
		if isLate || wasLate {
			report(isLate)
		}
		wasLate = isLate
	}
}

// SetBeat implements Responder.
func (r *VirtualResponder) SetBeat(silenceTimeout time.Duration) {
	r.silenceTimeout.Store(int64(silenceTimeout))
	r.changed.Notify()
}

// IsRealTime implements Responder.
func (*VirtualResponder) IsRealTime() bool { return true }

func (r *VirtualResponder) sendBeats() {
	for r.ctx.Err() == nil {
		var next <-chan time.Time
		silenceTimeout := time.Duration(r.silenceTimeout.Load())
		if silenceTimeout > 0 {
			next = time.After(getBeatInterval(silenceTimeout))
		}
		if socket := r.standby.Load(); socket != nil {
			_, _ = (*socket).Write([]byte{encodeBeat(silenceTimeout)}) // The standby replaces a broken connection.
		}
		select {
		case <-next:
		case <-r.changed:
		case <-r.ctx.Done():
		}
	}
}
