package relay

import (
	"time"

	"nsfr/internal/platform/tcp"
)

// maxUnattendedInput is the size up to which the log grows while no processor reads.
const maxUnattendedInput = 256 << 10

// relayInput passes the neighbor's bytes to each processor in turn, until the connection ends.
func (c *connection) relayInput(pacing readPacing) {
	buffer, reader := tcp.NewReadBuffer(), newCoalescer(c.neighborSide, pacing.clock)
	defer buffer.Release()
	for isRelaying := true; isRelaying; {
		space := buffer.GetFreeSpace()
		c.beginRead()
		byteCount, err := c.readAhead.read(reader, space[:min(len(space), maxReadSize, pacing.getReadSize())])
		if err != nil && c.finishRead(err) {
			continue
		}
		c.noteInput(space[:max(byteCount, 0)])
		if err != nil && c.isReoffered() {
			break
		} else if err != nil {
			c.history.recordSocketError(c.id, err)
			c.history.recordClose(c.id)
			c.recordEndOfInput(err)
			c.relayEndOfInput()
			break
		}
		isRelaying = c.forwardInput(buffer.Extend(byteCount))
		buffer.Discard(byteCount)
		pacing.waitForBytes(byteCount)
	}
	reader.stopDelaying()
	if !c.isReoffered() {
		c.discardInput()
	}
}

// forwardInput blocks while no processor reads, and reports false once c is ending.
func (c *connection) forwardInput(input []byte) bool {
	c.mutex.Lock()
	c.endRead()
	c.input.append(input)
	c.opening.addInput(input)
	receiver, hasRoom := c.attached, c.isProtected() && c.input.retained.Len() < maxUnattendedInput
	c.mutex.Unlock()
	if receiver != nil {
		<-receiver.ready
		if _, err := receiver.Write(input); err == nil {
			return true
		}
	}
	// The next processor gets input from the log.
	return hasRoom || c.waitForAttachment(receiver) != nil
}

// waitForAttachment returns an attachment other than previous, or nil once c is ending.
func (c *connection) waitForAttachment(previous *attachment) *attachment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.isEnding && (c.attached == nil || c.attached == previous) {
		c.changed.Wait()
	}
	return c.attached
}

// relayEndOfInput tells each processor that the neighbor has closed, until one ends the connection.
func (c *connection) relayEndOfInput() {
	defer time.AfterFunc(drainTimeout, c.abort).Stop()
	for receiver := c.waitForAttachment(nil); receiver != nil; receiver = c.waitForAttachment(receiver) {
		<-receiver.ready
		if halfCloser, canHalfClose := receiver.socket.(interface{ CloseWrite() error }); canHalfClose {
			_ = halfCloser.CloseWrite()
		}
	}
}
