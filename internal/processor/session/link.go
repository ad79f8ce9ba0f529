package session

import (
	"slices"
	"time"

	"nsfr/internal/wire/bgp"
)

// LinkState is the state of the path to the neighbor. In every state but LinkUp the
// session is down, and connections wait without an OPEN (RFC 5882 section 4.1). There
// are three exceptions: a restart of the neighbor, a trial connection, and an iBGP
// session during a short failure (journal/unstable-links.md).
type LinkState uint8

// The link states.
const (
	// LinkUp includes a BFD session that is AdminDown or has never been Up (RFC
	// 5882 sections 3.2 and 4.2).
	LinkUp LinkState = iota
	// LinkDown means that the port is disabled, has no link, or has lost its card.
	LinkDown
	// LinkBFDDown is a BFD failure that has taken the port down, as one with the C bit
	// set in both directions does at once (RFC 5882 section 4.3.1), and any other once the card's echoes are lost.
	LinkBFDDown
	// LinkBFDDownDependent is a BFD failure with a C bit clear. It is tolerated
	// while the neighbor restarts (RFC 5882 section 4.3.2).
	LinkBFDDownDependent
	// LinkBFDRestarting is LinkBFDDownDependent while the neighbor's BFD packets arrive.
	LinkBFDRestarting
	// LinkHeldDown means that BFD is Up, but has failed too often for the port to return yet.
	LinkHeldDown
)

const (
	// bfdStartTimeout is how long the BFD of a restarting neighbor may take for its first
	// packet after the reconnection, and again for the handshake. It sends once a second.
	bfdStartTimeout = 2 * time.Second
	// bfdReportDelay is how long after End-of-RIB a Down that the neighbor signals still
	// belongs to its restart. The two reach the processor on different paths.
	bfdReportDelay = time.Second

	// outageTimeout is how long an iBGP session outlasts a BFD failure. The port is down
	// meanwhile, so traffic leaves the link, but its return costs no table transfer.
	outageTimeout = 2 * time.Second
)

const bfdDownReason = "BFD is down"

func (l LinkState) isDependent() bool { return l == LinkBFDDownDependent || l == LinkBFDRestarting }
func (l LinkState) isBFDFailed() bool { return l == LinkBFDDown || l.isDependent() }

// linkTimers bound the time for which a session may be up while its link is not.
type linkTimers struct {
	toleranceDeadline time.Time
	// restartEndTime is when the neighbor's latest restart ended with End-of-RIB.
	restartEndTime time.Time
	// trialTime is when the next trial connection is due.
	trialTime  time.Time
	trialDelay time.Duration
	isOnTrial  bool
	// isTrialInterrupted makes the next trial due at once, since a takeover has closed the last.
	isTrialInterrupted bool
}

func (m *machine) setLink(link LinkState) {
	previous, timers := m.link, &m.linkTimers
	if m.link = link; link == previous {
		return
	}
	switch {
	case link == LinkUp:
		timers.trialDelay, timers.isOnTrial, timers.isTrialInterrupted = 0, false, false
		m.retry.resetBackoff(m.now)
	case link == LinkDown:
		m.hasBeenEstablished, m.hasInheritedForwardingBits = false, false // The card may have lost its FIB.
	case link.isBFDFailed() && !previous.isBFDFailed():
		timers.trialDelay = max(timers.trialDelay, minTrialDelay)
		timers.trialTime = m.now.Add(timers.trialDelay)
		if link == LinkBFDDown && m.canOutlastFailure() {
			timers.toleranceDeadline = m.now.Add(outageTimeout)
		}
	}
	if link.isDependent() && !previous.isDependent() {
		m.startFailureInspection()
	}
	if link == LinkBFDRestarting && (m.isNeighborRestarting() || m.now.Before(timers.restartEndTime.Add(bfdReportDelay))) {
		timers.toleranceDeadline = m.now.Add(bfdStartTimeout)
	}
}

// startLinkTolerance is called when a connection is established, before its families are up.
func (m *machine) startLinkTolerance() {
	m.failureOrder = failureOrder{}
	switch {
	case m.isNeighborRestarting():
		m.linkTimers.toleranceDeadline = m.now.Add(bfdStartTimeout)
	case m.link != LinkUp: // The routes of a takeover's restart are still in use.
		m.startTrialTimers()
	}
}

// canOutlastFailure excludes eBGP, since only a router of the same AS can be expected to do the same.
func (m *machine) canOutlastFailure() bool {
	return m.config.LocalAS == m.config.NeighborAS && m.isEstablished() && !m.isNeighborRestarting()
}

// isBlockedByLink reports whether the link or the config forbids a new handshake.
func (m *machine) isBlockedByLink() bool {
	return m.config.IsDisabled || m.link != LinkUp && !m.isTrialDue() && (!m.link.isDependent() || !m.isUp())
}

// isLinkTolerated reports whether a session that is up may stay so.
func (m *machine) isLinkTolerated() bool {
	isInTime := m.now.Before(m.linkTimers.toleranceDeadline)
	switch m.link {
	case LinkUp:
		return true
	case LinkDown, LinkHeldDown:
		return false
	case LinkBFDDown:
		return (m.canOutlastFailure() || m.linkTimers.isOnTrial) && isInTime
	default:
		return isInTime || m.isNeighborRestarting() || m.failureOrder.followsClose
	}
}

// enforceLink follows every event, so that no failure is overlooked because it was
// tolerated when it was reported (RFC 5882 sections 4.3 and 10.2).
func (m *machine) enforceLink() {
	hasSentOpen := slices.ContainsFunc(m.handshakes, func(h *handshake) bool { return h.isOpenSent })
	switch {
	case m.hasTrialConnection() && m.link == LinkUp:
		m.enterEstablished()
	case m.hasTrialConnection() && m.isTrialTolerated():
	case m.isUp() && m.isLinkTolerated(), !m.isUp() && (!hasSentOpen || !m.isBlockedByLink()):
	case m.link == LinkDown:
		m.resetSession(bgp.AdministrativeReset, "port is down")
	case m.link.isDependent() && m.isUp() && m.failureOrder.pendingID != 0:
		m.failureOrder.isResetDeferred = true
	default:
		m.resetSession(bgp.BFDDown, bfdDownReason)
	}
	if !m.isUp() {
		m.linkTimers.isOnTrial, m.failureOrder = m.hasTrialConnection() || m.linkTimers.isTrialInterrupted, failureOrder{}
	}
}

// listLinkDeadlines returns the timers of the link that have yet to expire.
func (m *machine) listLinkDeadlines() []time.Time {
	if !m.link.isBFDFailed() {
		return nil
	}
	return slices.DeleteFunc([]time.Time{m.linkTimers.toleranceDeadline, m.linkTimers.trialTime}, m.hasExpired)
}
