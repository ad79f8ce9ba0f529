package cardlink

import (
	"sync"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/binarycodec"
	"nsfr/internal/platform/tcp"
)

// A resumption repeats only the recent output, so a card that hands over first has its relays drained: the processor
// half-closes each after a whole Write, the card reads to the end and closes, and the processor resumes as after any break.

type relayKey struct {
	endpoint *fabric.Endpoint
	id       ConnectionID
}

// openRelays maps a relayKey to its *resumableConn.
var openRelays sync.Map

// drainRelays applies frameDrainRelays.
func drainRelays(endpoint *fabric.Endpoint, payload []byte) error {
	ids, err := binarycodec.Decode[[]ConnectionID](payload)
	for _, id := range ids {
		if relay, isOpen := openRelays.Load(relayKey{endpoint, id}); isOpen {
			go relay.(*resumableConn).drain()
		}
	}
	return err
}

// drain ends the current connection, and makes each Write wait for the next.
func (c *resumableConn) drain() {
	drained, replaced := c.getCurrent()
	c.writeMutex.Lock()
	current, _ := c.getCurrent()
	socket, canHalfClose := tcp.Unwrap(c.socket).(interface{ CloseWrite() error })
	isDue := canHalfClose && current == drained && c.drainEnd == nil
	if isDue {
		c.drainEnd = replaced
		_ = socket.CloseWrite() // A failure is a break too.
	}
	if c.writeMutex.Unlock(); !isDue {
		return
	}
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if current, _ = c.getCurrent(); current == drained && c.readError == nil {
		c.replaceAfterInput()
	}
}

// lockForWrite acquires writeMutex outside a drain. It reports false, without the mutex, if the relay ends first.
func (c *resumableConn) lockForWrite() bool {
	for c.writeMutex.Lock(); c.drainEnd != nil; c.writeMutex.Lock() {
		drainEnd := c.drainEnd
		c.writeMutex.Unlock()
		select {
		case <-drainEnd:
		case <-c.ctx.Done():
			return false
		}
	}
	return true
}
