// Package liveness finds out within milliseconds whether a processor has stopped or is cut off.
//
//	fabric.ServiceBeats     active processor --beat, at each interval--> standby        Responder
//	fabric.ServiceLiveness  active processor <--probe, on a suspicion--- every voter    Prober
//	                                         ---answer----------------->                Responder
//
// Each message is one byte. Both ends use the socket beneath TLS once the handshake has ended, because the threads of a
// Responder cannot use the Go runtime. A forged byte can only cause probes, or postpone a takeover until
// consensus.HeartbeatTimeout.
//
// Package consensus decides what a silence means (journal/silent-failures.md).
package liveness

import (
	"context"
	"math"
	"net"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/tcp"
)

// A silence timeout is divided as follows. A failure is noticed within nine tenths of it, which leaves a tenth for
// late timers. A stall of less than half of it is never noticed.
func getBeatInterval(silenceTimeout time.Duration) time.Duration { return silenceTimeout * 4 / 10 }
func getBeatTimeout(silenceTimeout time.Duration) time.Duration  { return silenceTimeout * 5 / 10 }
func getProbeTimeout(silenceTimeout time.Duration) time.Duration { return silenceTimeout * 4 / 10 }

// A beat is the time within which the next one is due, or 0 if none follows. It counts milliseconds up to
// fineBeatLimit, and coarseBeatUnit beyond.
const fineBeatLimit, coarseBeatUnit = 128, 4 * time.Millisecond

func encodeBeat(silenceTimeout time.Duration) byte {
	timeout := getBeatTimeout(silenceTimeout)
	if excess := timeout - fineBeatLimit*time.Millisecond; excess > 0 {
		return byte(min(fineBeatLimit+excess/coarseBeatUnit, math.MaxUint8))
	}
	return byte(timeout / time.Millisecond)
}

func decodeBeat(beat byte) time.Duration {
	fine := min(beat, fineBeatLimit)
	return time.Duration(fine)*time.Millisecond + time.Duration(beat-fine)*coarseBeatUnit
}

// Responder is the part of a processor that must not wait for its other work. It is safe for concurrent use.
type Responder interface {
	// ServeProbes and ServeBeats take over connection, in place of the previous one from that member. They are fabric.Handlers.
	ServeProbes(connection net.Conn, from fabric.Member)
	ServeBeats(connection net.Conn, from fabric.Member)
	// SetBeat starts the beats to the standby, or stops them if silenceTimeout is 0. It does not block.
	SetBeat(silenceTimeout time.Duration)
	// WatchBeats takes over socket, a result of Dial, until it fails or ctx ends. It calls report with true whenever
	// a beat is late, and with false at the next one.
	WatchBeats(ctx context.Context, socket tcp.Conn, report func(isLate bool)) error
	// IsRealTime reports whether no ordinary thread can delay an answer.
	IsRealTime() bool
}

// Dial returns a socket to one of the two services of processor.
func Dial(ctx context.Context, endpoint *fabric.Endpoint, processor fabric.Member, service fabric.Service) (tcp.Conn, error) {
	connection, err := endpoint.Dial(ctx, processor, service)
	if err != nil {
		return nil, err
	}
	socket := tcp.Unwrap(connection).(tcp.Conn)
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	// A first byte of 0 shows that the processor has left TLS.
	if _, err := socket.Read(make([]byte, 1)); err != nil {
		socket.Close()
		return nil, err
	}
	return socket, nil
}
