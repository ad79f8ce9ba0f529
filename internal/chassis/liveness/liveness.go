// Package liveness finds out within milliseconds whether a processor has stopped or is cut off.
//
// Every other process keeps one connection of fabric.ServiceLiveness to each processor. The bytes on it have no
// content: each one from the processor shows that it runs.
//
//	active processor --beat, at each interval--> standby         Responder.SetBeat, Prober.WaitForBeat
//	active processor <--probe, on a suspicion--- every voter     Prober.Probe
//	                 ---answer----------------->                 Responder.Serve
//
// Both ends use the socket beneath TLS once the handshake has ended, because the threads of a Responder cannot use
// the Go runtime. A forged byte can only postpone a takeover until consensus.HeartbeatTimeout.
//
// Package consensus decides what a silence means (journal/silent-failures.md).
package liveness

import (
	"net"
	"time"

	"nsfr/internal/chassis/fabric"
)

// A silence timeout is divided as follows. A failure is noticed within nine tenths of it, which leaves a tenth for
// late timers. A stall of less than four tenths is never noticed.
func getBeatInterval(silenceTimeout time.Duration) time.Duration { return silenceTimeout * 4 / 10 }
func getBeatTimeout(silenceTimeout time.Duration) time.Duration  { return silenceTimeout * 5 / 10 }
func getProbeTimeout(silenceTimeout time.Duration) time.Duration { return silenceTimeout * 4 / 10 }

// Responder is a processor's end of the connections. It is safe for concurrent use.
type Responder interface {
	// Serve takes over connection, in place of the previous one from that member. It is a fabric.Handler.
	Serve(connection net.Conn, from fabric.Member)
	// SetBeat starts the beats to the standby, or stops them if silenceTimeout is 0. It does not block.
	SetBeat(silenceTimeout time.Duration)
	// IsRealTime reports whether no ordinary thread can delay an answer.
	IsRealTime() bool
}
