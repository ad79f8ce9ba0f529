package liveness

import (
	"context"
	"net"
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

// Serve implements Responder.
func (r *VirtualResponder) Serve(connection net.Conn, from fabric.Member) {
	socket := tcp.Unwrap(connection)
	defer socket.Close()
	defer context.AfterFunc(r.ctx, func() { socket.Close() })()
	if from.IsProcessor() {
		r.standby.Store(&socket)
	}
	for buffer, err := make([]byte, 64), error(nil); err == nil; _, err = socket.Read(buffer) {
		_, _ = socket.Write(buffer[:1]) // The read reports a broken connection.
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
		if interval := getBeatInterval(time.Duration(r.silenceTimeout.Load())); interval > 0 {
			next = time.After(interval)
			if socket := r.standby.Load(); socket != nil {
				_, _ = (*socket).Write([]byte{0}) // The standby replaces a broken connection.
			}
		}
		select {
		case <-next:
		case <-r.changed:
		case <-r.ctx.Done():
		}
	}
}
