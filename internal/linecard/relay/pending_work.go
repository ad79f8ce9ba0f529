package relay

import (
	"bytes"
	"time"

	"nsfr/internal/wire/bgp"
)

var keepaliveMessage = bgp.AppendKeepalive(nil)

// noteInput records a read from the neighbor, which is empty at the end of the input.
func (c *connection) noteInput(input []byte) {
	if !bytes.Equal(input, keepaliveMessage) {
		c.lastInputTime.Store(new(time.Now()))
	}
}

// HasInputSince reports whether a neighbor has sent more than a KEEPALIVE, or has closed its connection, after startTime.
func (r *Relay) HasInputSince(startTime time.Time) bool {
	lastTime := r.lastInputTime.Load()
	return lastTime != nil && lastTime.After(startTime)
}

// DependsOnProcessor reports whether the replacement of the active processor would end a connection that it has yet
// to continue, or one whose neighbor would delete its routes.
func (r *Relay) DependsOnProcessor() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, c := range r.connections {
		c.mutex.Lock()
		wouldLoseRoutes := c.parameters != nil && !c.parameters.GracefulRestart && !c.isProtected() && isEstablished(c.neighborSide)
		depends := !c.isEnding && (wouldLoseRoutes || c.handover.timer != nil)
		c.mutex.Unlock()
		if depends {
			return true
		}
	}
	return false
}
