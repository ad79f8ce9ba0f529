package session

import (
	"context"
	"time"

	"nsfr/internal/platform/wait"
)

// A close by this router is no evidence that the neighbor restarts. The neighbor may stop BFD
// or crash after it, but its host then still answers. So the session probes the host for as
// long as it tolerates a BFD failure for that reason.
const (
	probeInterval = 200 * time.Millisecond
	// answerTimeout is how long the link to a host that ignores probes may carry neither a BFD
	// packet nor an answer to a dial. It covers one lost SYN.
	answerTimeout = 3 * time.Second
	// passiveAnswerTimeout applies if only the neighbor dials, which BIRD does after 5 s.
	passiveAnswerTimeout = 6 * time.Second
)

// ProbeResult is the outcome of Options.Probe.
type ProbeResult struct {
	// IsAnswered shows that the link works. IsLinkDead is set instead if the host has not
	// answered, although it does so over a working link. Otherwise the probe shows nothing.
	IsAnswered, IsLinkDead bool
}

// Prober tests whether the neighbor's host is reachable, without opening a connection.
type Prober func(ctx context.Context) ProbeResult

type probeState struct {
	isPending bool
	nextTime  time.Time
	// isLinkDead lasts until the next answer.
	isLinkDead bool
}

// sendProbe is the effect that leads to finishProbe.
type sendProbe struct{ startTime time.Time }

func (e sendProbe) perform(peer *Peer) {
	peer.goroutines.Go(func() {
		var result ProbeResult
		if peer.probe != nil {
			result = peer.probe(peer.ctx)
		}
		peer.post(func(m *machine) { m.finishProbe(e.startTime, result) })
	})
}

// recordAnswer follows a link change, a new connection, a refused dial or an answered probe.
func (m *machine) recordAnswer() { m.linkTimers.answerTime, m.probe.isLinkDead = m.now, false }

func (m *machine) needsAnswer() bool {
	isHelping := m.isEstablished() && m.linkTimers.isNeighborHelper && !m.failureOrder.followsClose
	return m.link.isDependent() && m.isUp() && (m.isLocalRestart || m.failureOrder.followsReset || isHelping)
}

func (m *machine) isLinkSilent() bool { return m.needsAnswer() && m.probe.isLinkDead }

// getProbeTime returns the zero time if no probe is needed.
func (m *machine) getProbeTime() time.Time {
	if m.probe.isPending || !m.needsAnswer() {
		return time.Time{}
	}
	return m.probe.nextTime
}

func (m *machine) probeIfDue() {
	if m.hasExpired(m.getProbeTime()) {
		m.probe.isPending = true
		m.emit(sendProbe{m.now})
	}
}

func (m *machine) finishProbe(startTime time.Time, result ProbeResult) {
	deadline := m.linkTimers.answerTime.Add(answerTimeout)
	if m.config.Passive {
		deadline = m.linkTimers.answerTime.Add(passiveAnswerTimeout)
	}
	// BFD packets show only the inbound direction, so they count only for a host that ignores probes.
	if result.IsAnswered || m.link == LinkBFDRestarting && !result.IsLinkDead {
		m.recordAnswer()
	} else if !m.linkTimers.answerTime.After(startTime) {
		m.probe.isLinkDead = result.IsLinkDead || m.hasExpired(deadline)
	}
	if m.probe.isPending, m.probe.nextTime = false, m.now.Add(probeInterval); !m.hasExpired(deadline) {
		m.probe.nextTime = wait.GetEarlierDeadline(m.probe.nextTime, deadline)
	}
}
