package session

import (
	"bytes"
	"time"

	"nsfr/internal/wire/bgp"
)

// Some routers run BFD only while BGP is established. So once BFD has been down for the
// trial delay, which doubles, one connection gets trialDuration for BFD to come Up, and then
// stays through any hold of the port. Only the neighbor regards it as established. No Handler
// learns of it and its UPDATEs are deferred until the link is up, so it carries no route.
const (
	minTrialDelay = 10 * time.Second
	maxTrialDelay = time.Minute
	trialDuration = 3 * time.Second
	// maxDeferredSize bounds the memory for the input of one trial connection. It holds several full tables.
	maxDeferredSize = 256 << 20
)

// deferredInput holds the whole messages that a trial connection has received.
type deferredInput struct {
	chunks [][]byte
	size   int
	// replayError ends the input.
	replayError error
}

// suspendInput makes a trial connection defer its messages until it is established. The reader
// continues, so that the neighbor's output advances, and a close or a hold timeout is detected.
type suspendInput struct{ id connectionID }

func (e suspendInput) perform(peer *Peer) {
	peer.logger.Info("BGP trial connection opened")
	peer.connections[e.id].isOnTrial.Store(true)
}

// waitForTrial returns when a trial connection is established or closed.
func (c *connection) waitForTrial() {
	select {
	case <-c.streamStarted:
	case <-c.ctx.Done():
	}
}

// deferMessages stores the whole messages at the start of input and returns their length.
// It handles those that end the connection at once. The caller holds inputMutex.
func (c *connection) deferMessages(input []byte) (int, error) {
	offset := 0
	for {
		runLength, _, next, err := scanUpdates(input[offset:])
		if offset += runLength + len(next); err != nil {
			return 0, err
		}
		if next == nil {
			break
		}
		if messageType := bgp.GetMessageType(next); messageType == bgp.TypeNotification || messageType == bgp.TypeOpen {
			return offset, c.handleMessage(next)
		}
	}
	if offset > 0 {
		c.deferred.chunks = append(c.deferred.chunks, bytes.Clone(input[:offset]))
		c.deferred.size += offset
	}
	if c.deferred.size > maxDeferredSize {
		c.waitForTrial()
	}
	return offset, nil
}

// replayDeferredInput dispatches the deferred messages if the trial connection has been
// established. The caller holds inputMutex.
func (c *connection) replayDeferredInput() error {
	if c.isOnTrial.Load() && c.hasStream() {
		c.isOnTrial.Store(false)
		chunks := c.deferred.chunks
		c.deferred = deferredInput{}
		if len(chunks) == 0 {
			return nil
		}
		// The neighbor may long since have withdrawn a route that the input announces.
		stream := c.getStream()
		stream.HidePaths(true)
		for index := 0; index < len(chunks) && c.deferred.replayError == nil; index++ {
			_, c.deferred.replayError = c.dispatchMessages(chunks[index])
			chunks[index] = nil
		}
		if c.deferred.replayError == nil { // Otherwise Stream.Close deletes the hidden paths.
			stream.HidePaths(false)
		}
	}
	return c.deferred.replayError
}

func (m *machine) hasTrialConnection() bool { return m.selected != nil && m.selected.isOnTrial }

// completeHandshake follows the neighbor's KEEPALIVE on the selected connection.
func (m *machine) completeHandshake() {
	switch {
	case m.link == LinkUp || m.isUp():
		m.enterEstablished()
	case !m.selected.isOnTrial:
		m.closeUnselected(func(h *handshake) bool { return h.isOpenSent })
		m.selected.isOnTrial = true
		m.startTrialTimers()
		m.emit(suspendInput{m.selected.id})
	}
}

func (m *machine) startTrialTimers() {
	timers := &m.linkTimers
	timers.toleranceDeadline, timers.isOnTrial, timers.isTrialInterrupted = m.now.Add(trialDuration), true, false
	timers.trialDelay = min(2*timers.trialDelay, maxTrialDelay)
	timers.trialTime = timers.toleranceDeadline.Add(timers.trialDelay)
}

func (m *machine) isTrialDue() bool {
	return m.link.isBFDFailed() && m.hasExpired(m.linkTimers.trialTime) || m.link != LinkDown && m.linkTimers.isTrialInterrupted
}

// isTrialTolerated includes a hold, since a reset would end the neighbor's BFD session too.
func (m *machine) isTrialTolerated() bool {
	return m.link == LinkHeldDown || m.link.isBFDFailed() && m.now.Before(m.linkTimers.toleranceDeadline)
}
