package relay

import (
	"bytes"
	"errors"
	"fmt"
	"net"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/platform/tcp"
)

// awaitResumption follows the end of the attached fabric connection. A processor that is
// still live, or mayResumeInSilence, gets CutOffTimeout of running time to replace it. The caller holds mutex.
func (c *connection) awaitResumption() {
	if c.silence.timer != nil && !c.mayResumeInSilence() {
		c.detach()
		return
	}
	broken := c.attached
	broken.isBroken = true
	_ = tcp.Unwrap(broken.socket).Close()
	c.getStarvationClock().AfterRunning(cardlink.CutOffTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.attached == broken {
			c.detach()
		}
	})
}

// resumeWith is continueWith for the processor that is attached already.
func (c *connection) resumeWith(next *attachment, request cardlink.RelayRequest) (cardlink.RelayStatus, []byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	available, lostSize := c.input.tail, c.input.end-request.InputOffset
	if c.input.isRetaining {
		available = c.input.retained.Bytes()
	}
	switch {
	case c.attached == nil || c.epoch != request.Epoch || c.parameters == nil || lostSize == 0 && !isEstablished(c.neighborSide):
		return cardlink.RelayStatus{}, nil, errors.New("the connection has ended or is not established")
	case lostSize > uint64(len(available)):
		return cardlink.RelayStatus{}, nil, fmt.Errorf("%d bytes of input were lost, and %d are retained", lostSize, len(available))
	}
	next.outputOffset = c.attached.outputOffset
	c.dropAttachment()
	c.attached = next
	return cardlink.RelayStatus{OutputOffset: next.outputOffset}, bytes.Clone(available[uint64(len(available))-lostSize:]), nil
}

func (r *Relay) serveResume(processorSide net.Conn, request cardlink.RelayRequest) error {
	next := newAttachment(processorSide)
	return r.serveAttachment(next, request, func(c *connection) (cardlink.RelayStatus, []byte, error) { return c.resumeWith(next, request) })
}
