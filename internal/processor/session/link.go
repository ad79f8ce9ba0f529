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
	// set in both directions does at once (RFC 5882 section 4.3.1).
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
	// answerTimeout is how long a link with failed BFD may carry neither a BFD packet nor an
	// answer to a dial after this router has closed the connection. It covers one lost SYN.
	answerTimeout = 3 * time.Second
	// passiveAnswerTimeout applies if only the neighbor dials, which BIRD does after 5 s.
	passiveAnswerTimeout = 6 * time.Second

	// outageTimeout is how long an iBGP session outlasts a BFD failure. The port is down
	// meanwhile, so traffic leaves the link, but its return costs no table transfer.
	outageTimeout = 2 * time.Second

	// Some routers run BFD only while BGP is established. So once BFD has been down for
	// the trial delay, which doubles, one connection gets trialDuration for BFD to come Up.
	minTrialDelay = 10 * time.Second
	maxTrialDelay = time.Minute
	trialDuration = 3 * time.Second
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
	// answerTime is that of the latest link change, new connection or refused dial.
	answerTime time.Time
	// isNeighborHelper is set if the latest connection followed a restart of this router alone.
	isNeighborHelper bool
}

func (m *machine) setLink(link LinkState) {
	previous, timers := m.link, &m.linkTimers
	if m.link = link; link == previous {
		return
	}
	timers.answerTime = m.now
	switch {
	case link == LinkUp:
		timers.trialDelay, timers.isOnTrial = 0, false
		m.retry.resetBackoff(m.now)
	case link == LinkDown:
		m.hasBeenEstablished = false // The card may have lost its FIB.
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
	switch timers := &m.linkTimers; {
	case m.isNeighborRestarting():
		timers.toleranceDeadline = m.now.Add(bfdStartTimeout)
	case m.link != LinkUp:
		timers.toleranceDeadline, timers.isOnTrial = m.now.Add(trialDuration), true
		timers.trialDelay = min(2*timers.trialDelay, maxTrialDelay)
		timers.trialTime = timers.toleranceDeadline.Add(timers.trialDelay)
	}
}

// canOutlastFailure excludes eBGP, since only a router of the same AS can be expected to do the same.
func (m *machine) canOutlastFailure() bool {
	return m.config.LocalAS == m.config.NeighborAS && m.isEstablished() && !m.isNeighborRestarting()
}

// isBlockedByLink reports whether the link forbids a new handshake.
func (m *machine) isBlockedByLink() bool {
	isTrialDue := m.link.isBFDFailed() && m.hasExpired(m.linkTimers.trialTime)
	isTrialRestarting := m.link == LinkHeldDown && m.linkTimers.isOnTrial && m.isUp()
	return m.link != LinkUp && !isTrialDue && !isTrialRestarting && (!m.link.isDependent() || !m.isUp())
}

// isLinkTolerated reports whether a session that is up may stay so.
func (m *machine) isLinkTolerated() bool {
	isInTime := m.now.Before(m.linkTimers.toleranceDeadline)
	switch m.link {
	case LinkUp:
		return true
	case LinkDown:
		return false
	case LinkHeldDown:
		return m.linkTimers.isOnTrial // A reset would end the neighbor's BFD session too.
	case LinkBFDDown:
		return (m.canOutlastFailure() || m.linkTimers.isOnTrial) && isInTime
	default:
		return isInTime || (m.isNeighborRestarting() || m.failureOrder.followsClose) && !m.hasExpired(m.getAnswerDeadline())
	}
}

// getAnswerDeadline returns when a silent link counts as dead, or the zero time. A close by
// this router is no evidence that the neighbor restarts. The neighbor may stop BFD or crash
// after it, but its host then still answers.
func (m *machine) getAnswerDeadline() time.Time {
	isHelping := m.isEstablished() && m.linkTimers.isNeighborHelper && !m.failureOrder.followsClose
	switch {
	case m.link != LinkBFDDownDependent, !m.isLocalRestart && !m.failureOrder.followsReset && !isHelping:
		return time.Time{}
	case m.config.Passive:
		return m.linkTimers.answerTime.Add(passiveAnswerTimeout)
	default:
		return m.linkTimers.answerTime.Add(answerTimeout)
	}
}

// enforceLink follows every event, so that no failure is overlooked because it was
// tolerated when it was reported (RFC 5882 sections 4.3 and 10.2).
func (m *machine) enforceLink() {
	hasSentOpen := slices.ContainsFunc(m.handshakes, func(h *handshake) bool { return h.isOpenSent })
	switch {
	case m.isUp() && m.isLinkTolerated(), !m.isUp() && (!hasSentOpen || !m.isBlockedByLink()):
	case m.link == LinkDown:
		m.resetSession(bgp.AdministrativeReset, "port is down")
	case m.link.isDependent() && m.isUp() && m.failureOrder.pendingID != 0:
		m.failureOrder.isResetDeferred = true
	default:
		m.resetSession(bgp.BFDDown, bfdDownReason)
	}
	if !m.isUp() {
		m.linkTimers.isOnTrial, m.failureOrder = false, failureOrder{}
	}
}

// listLinkDeadlines returns the timers of the link that have yet to expire.
func (m *machine) listLinkDeadlines() []time.Time {
	if !m.link.isBFDFailed() {
		return nil
	}
	return slices.DeleteFunc([]time.Time{m.linkTimers.toleranceDeadline, m.linkTimers.trialTime, m.getAnswerDeadline()}, m.hasExpired)
}
