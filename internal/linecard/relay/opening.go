package relay

import (
	"bytes"
	"net/netip"
	"reflect"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Until the router has sent more than its OPEN, a connection depends on no state of its processor. If that is lost, the
// card offers the socket to the successor as a new connection, and replays the input. The successor's OPEN is not sent
// again, so the neighbor sees one slow handshake.

// maxOpeningInput has room for an OPEN and a KEEPALIVE.
const maxOpeningInput = bgp.MaxMessageLength + bgp.HeaderLength

// opening is the start of a connection in both directions. connection.mutex guards it.
type opening struct {
	input     []byte
	readCount int
	// sentOpen is nil until a processor has sent its OPEN. isOpenOwed is set until the current one has too.
	sentOpen   []byte
	isOpenOwed bool
	// isOver is set once another processor could not start from input and sentOpen.
	isOver bool
	// isReoffered is set once the socket belongs to the next connection.
	isReoffered bool
}

// addInput ends the opening before a coalescer delays a read, since that resets the deadline with which reoffer interrupts it.
func (o *opening) addInput(input []byte) {
	if o.isOver {
		return
	}
	o.input, o.readCount = append(o.input, input...), o.readCount+1
	if !o.isReoffered && (len(o.input) > maxOpeningInput || o.readCount >= undelayedReadCount) {
		o.input, o.isOver = nil, true
	}
}

// filterOutput returns the part of messages that the neighbor lacks. It reports false if they contradict sentOpen.
func (o *opening) filterOutput(messages []byte) (rest []byte, isConsistent bool) {
	if len(messages) == 0 || o.isOver && !o.isOpenOwed {
		return messages, true
	}
	first, isOpen := messages[:bgp.GetMessageLength(messages)], bgp.GetMessageType(messages) == bgp.TypeOpen
	o.isOver = o.isOver || !isOpen || len(first) < len(messages)
	switch {
	case isOpen && o.isOpenOwed:
		o.isOpenOwed = false
		return messages[len(first):], canStandFor(o.sentOpen, first)
	case isOpen:
		o.sentOpen = bytes.Clone(first)
	}
	return messages, true
}

// lacksRestartBit reports whether an OPEN without the R bit has been sent.
func (o *opening) lacksRestartBit() bool {
	if o.sentOpen == nil {
		return false
	}
	open, err := bgp.ParseOpen(o.sentOpen)
	return err == nil && !open.GracefulRestart.Restarted
}

// canStandFor reports whether the OPEN sent promises no more than the OPEN intended, and differs from it only in
// the R and F bits. The former decides whose End-of-RIB comes first, and the router never waits for its receiver's.
func canStandFor(sent, intended []byte) bool {
	sentOpen, sentErr := bgp.ParseOpen(sent)
	intendedOpen, intendedErr := bgp.ParseOpen(intended)
	restart := &intendedOpen.GracefulRestart
	restart.Restarted = sentOpen.GracefulRestart.Restarted
	for _, family := range route.Families {
		restart.Forwarding[family] = restart.Forwarding[family] && sentOpen.GracefulRestart.Forwarding[family]
	}
	return sentErr == nil && intendedErr == nil && reflect.DeepEqual(sentOpen, intendedOpen)
}

// reoffer ends c but not its socket, and reports false if it is too late for that. It requires mutex.
func (c *connection) reoffer() bool {
	if c.isEnding || c.opening.isOver || c.parameters != nil || !isEstablished(c.neighborSide) {
		return false
	}
	c.isEnding, c.opening.isReoffered = true, true
	c.dropAttachment()
	_ = c.neighborSide.SetReadDeadline(time.Now()) // It ends relayInput.
	return true
}

func (c *connection) isReoffered() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.opening.isReoffered
}

// holdAgain takes a result of newNextConnection, and closes it if it is outdated. It requires mutex.
func (r *Relay) holdAgain(next *connection) {
	if address := next.neighbor.Address; r.held[address] == nil && next.neighbor.isCompatible(r.neighbors[address]) {
		r.hold(next)
	} else {
		next.close()
	}
}

// hasInheritedHandshake reports whether the processor has been given a handshake of its predecessor
// with the neighbor, of which its request to dial cannot have known. It requires mutex.
func (r *Relay) hasInheritedHandshake(address netip.Addr) (found bool) {
	for _, c := range r.connections {
		if c.isReused && c.neighbor.Address == address {
			c.mutex.Lock()
			found = found || !c.isEnding && c.parameters == nil && c.epoch == r.term.epoch
			c.mutex.Unlock()
		}
	}
	return found
}

// newNextConnection moves the socket of c, on which no relayInput runs, to a new connection.
func (c *connection) newNextConnection() *connection {
	c.writeMutex.Lock() // The OPEN may still be on its way to the socket.
	defer c.writeMutex.Unlock()
	c.readAhead.mutex.Lock()
	defer c.readAhead.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.neighborSide.SetReadDeadline(time.Time{})
	next := newConnection(c.neighbor, c.neighborSide)
	next.readAhead.input, next.epoch, next.isReused = append(c.opening.input, c.readAhead.input...), c.epoch, true
	next.opening = opening{sentOpen: c.opening.sentOpen, isOpenOwed: c.opening.sentOpen != nil}
	c.cancel()
	return next
}
