package session

import "time"

// Some routers run BFD only while BGP is established. So once BFD has been down for the
// trial delay, which doubles, one connection gets trialDuration for BFD to come Up, and then
// stays through any hold of the port. Only the neighbor regards it as established. No Handler
// learns of it and its UPDATEs stay unread until the link is up, so it carries no route.
const (
	minTrialDelay = 10 * time.Second
	maxTrialDelay = time.Minute
	trialDuration = 3 * time.Second
)

// suspendInput makes the reader of a trial connection wait at its first UPDATE or ROUTE-REFRESH.
type suspendInput struct{ id connectionID }

func (e suspendInput) perform(peer *Peer) {
	peer.logger.Info("BGP trial connection opened")
	peer.connections[e.id].isOnTrial.Store(true)
}

// waitForTrial returns when a trial connection is established or closed.
func (c *connection) waitForTrial() {
	if c.isOnTrial.Load() {
		select {
		case <-c.streamStarted:
		case <-c.ctx.Done():
		}
	}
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
