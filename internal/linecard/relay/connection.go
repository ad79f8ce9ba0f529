package relay

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// drainTimeout is how long one direction may continue after the other has
	// ended, so that a final NOTIFICATION is delivered.
	drainTimeout = 5 * time.Second
	// reconfigureTimeout is how long a connection outlives its neighbor's
	// settings, so that the processor can send a Cease.
	reconfigureTimeout = time.Second
)

// connection joins a neighbor's TCP connection to a processor's fabric connection.
// Its methods ignore errors that only mean that a side is already closed.
type connection struct {
	neighbor      Neighbor
	neighborSide  *net.TCPConn
	processorSide net.Conn
	isPaced       atomic.Bool
	// windowBytesPerSecond is the rate that sized the receive window, or 0. Relay.mutex guards it.
	windowBytesPerSecond int
}

// runConnection relays both directions until they end or until owner does.
func (r *Relay) runConnection(owner *term, c *connection) {
	if !r.register(owner, c) {
		c.abort()
		return
	}
	var directions sync.WaitGroup
	directions.Go(func() { c.relayDirection(c.neighborSide, c.processorSide, newUnpacedReads()) })
	c.relayDirection(c.processorSide, c.neighborSide, r.newInputPacing(owner.ctx, c))
	directions.Wait()
	c.close()

	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.connections, c)
}

// register subjects c to the next fence. It reports false if owner has ended.
func (r *Relay) register(owner *term, c *connection) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if owner != r.term || r.reconfigure(c) != nil {
		return false
	}
	r.connections[c] = struct{}{}
	return true
}

// reconfigure applies the neighbor's current settings, which are zero if it was removed.
func (r *Relay) reconfigure(c *connection) error {
	neighbor := r.neighbors[c.neighbor.Address]
	if !c.neighbor.isCompatible(neighbor) {
		time.AfterFunc(reconfigureTimeout, c.close)
		return nil
	}
	c.isPaced.Store(neighbor.BytesPerSecond > 0)
	err := setPacingRate(c.neighborSide, neighbor.BytesPerSecond)
	if err == nil && c.isPaced.Load() && r.inputBandwidth.HasLimit() && c.windowBytesPerSecond != neighbor.BytesPerSecond {
		c.windowBytesPerSecond = neighbor.BytesPerSecond
		err = configureConn(c.neighborSide, func(s socket) error { return s.limitReceiveWindow(neighbor.BytesPerSecond) })
	}
	if !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

// relayDirection copies source to destination and passes the end of the stream on.
func (c *connection) relayDirection(destination, source net.Conn, pacing readPacing) {
	_ = copyStream(destination, source, pacing)
	if halfCloser, ok := destination.(interface{ CloseWrite() error }); ok {
		_ = halfCloser.CloseWrite()
	}
	time.AfterFunc(drainTimeout, c.abort)
	// Closing a socket with unread input would discard its unsent output.
	_, _ = io.Copy(io.Discard, source)
}

// abort resets the neighbor's connection and discards what has not been sent.
func (c *connection) abort() {
	_ = c.neighborSide.SetLinger(0)
	c.close()
}

// close does not wait for a peer, which closing a TLS connection might.
func (c *connection) close() {
	_ = c.neighborSide.Close()
	if encrypted, ok := c.processorSide.(*tls.Conn); ok {
		_ = encrypted.NetConn().Close()
	} else {
		_ = c.processorSide.Close()
	}
}
