package linecard

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/linecard/bfd"
	"nsfr/internal/platform/monotonic"
)

// bfdResumeTimeout is how long a session that was Up in the card's previous process may take to
// come Up again. A neighbor may first need its BGP session, and then sends once a second.
// Long timers add bfd.Status.RestartDelay.
const bfdResumeTimeout = 5 * time.Second

// path is one BFD session of a port, with what the card concludes from it.
type path struct {
	// transport is zero if the port runs no such session.
	transport config.Transport
	// session is nil if transport is zero or could not be opened.
	session *bfd.Session `handover:"-"`
	mode    bfd.Mode
	// deviceIndex is 0, or that of the Ethernet device to which session is restricted.
	deviceIndex int
	// failed passes a BFD failure to forwarding within the fast path. It stays with
	// the session if that moves to the other family.
	failed *atomic.Bool `handover:"-"`
	damper pathDamper
	echo   echoMonitor
	// startDeadline is bfdStartTimeout after a neighbor was last seen to restart.
	startDeadline monotonic.Time
	// isUpExpected is set from a restored history until the session is Up or AdminDown. It counts as failed
	// from resumeDeadline, which is zero while the port has a fault of its own.
	isUpExpected   bool
	resumeDeadline monotonic.Time
	// restartDelay is the RestartDelay of that history.
	restartDelay time.Duration

	// status is the session's at the latest readStatus, which found newFailureCount
	// failures. failureCount includes those of earlier sessions.
	status                        bfd.Status
	newFailureCount, failureCount uint64
	loggedState                   bfd.State
	// changedAt is the session's latest change of state that the API has reported.
	// It is converted once, so that every query returns the same time.
	changedAt          monotonic.Time
	changedAtWallClock time.Time
}

// setTransport retires a session with other endpoints.
func (p *path) setTransport(transport config.Transport) {
	if transport != p.transport {
		if p.session != nil {
			p.session.Retire()
		}
		p.session, p.status, p.damper, p.isUpExpected = nil, bfd.Status{}, pathDamper{}, false
		p.echo = echoMonitor{}
	}
	p.transport, p.failed = transport, cmp.Or(p.failed, new(atomic.Bool))
}

// readStatus passes mode to the session and reads its status.
func (p *path) readStatus(mode bfd.Mode) {
	if p.newFailureCount = 0; p.session == nil {
		return
	}
	if mode != p.mode {
		p.mode = mode
		p.session.SetMode(mode)
	}
	previousCount := p.status.FailureCount
	p.status = p.session.GetStatus()
	p.newFailureCount = p.status.FailureCount - previousCount
	p.failureCount += p.newFailureCount
}

// applyResumeDeadline follows readStatus. It returns the time at which it must be called again, or zero.
func (p *path) applyResumeDeadline(now monotonic.Time) monotonic.Time {
	isDisabledInTime := p.mode == bfd.Disabled && !p.hasMissedResumeDeadline(now)
	if p.status.State == bfd.Up || p.status.FailureCount > 0 || isDisabledInTime || p.status.IsNeighborHeard && p.status.RemoteState == bfd.AdminDown {
		p.isUpExpected = false
	}
	if !p.isUpExpected || p.session == nil || p.mode != bfd.Enabled && !p.hasMissedResumeDeadline(now) {
		p.resumeDeadline = 0
		return 0
	}
	if p.hasMissedResumeDeadline(now) {
		p.status.Failed = true
		return 0
	}
	p.resumeDeadline = cmp.Or(p.resumeDeadline, now.Add(bfdResumeTimeout+p.restartDelay))
	return p.resumeDeadline
}

func (p *path) hasMissedResumeDeadline(now monotonic.Time) bool {
	return p.resumeDeadline != 0 && now >= p.resumeDeadline
}

// isInformative reports whether the neighbor runs the session, or did until a failure.
func (p *path) isInformative() bool {
	return p.status.State == bfd.Up || p.status.Failed
}

func (p *path) getState(failureCount uint64) cardlink.PathState {
	return cardlink.PathState{
		Down:            p.damper.isDown,
		BFDFailed:       p.status.Failed,
		PeerHeard:       p.status.Failed && p.status.IsNeighborHeard,
		BFDFailureCount: failureCount,
		PeerIndependent: p.status.ExcludesRestart(),
	}
}

func (p *path) getHistory() (history fib.PathHistory) {
	history.HasFailed, history.IsLinkDown, history.HoldTime = p.status.Failed, p.damper.isDown && p.damper.isLinkFault, p.damper.holdTime
	if p.status.State == bfd.Up {
		history.IsUp, history.RestartDelay = true, p.status.RestartDelay
	} else if p.isUpExpected && !p.status.Failed {
		history.IsUp, history.RestartDelay = true, p.restartDelay
	}
	if p.damper.returnTime != 0 {
		history.ReturnTime.Time = p.damper.returnTime.ToTime()
	}
	if history != (fib.PathHistory{}) {
		history.Remote = p.transport.Remote
	}
	return history
}

// restoreHistory precedes the start of the session, and ignores the history of another.
// A hold that was running starts again when BFD is Up.
func (p *path) restoreHistory(history fib.PathHistory) {
	if !history.Remote.IsValid() || history.Remote != p.transport.Remote {
		return
	}
	p.status.Failed = history.HasFailed || history.IsLinkDown
	p.isUpExpected, p.restartDelay = history.IsUp && !p.status.Failed, history.RestartDelay
	p.damper = pathDamper{isDown: history.IsLinkDown, isLinkFault: history.IsLinkDown, holdTime: history.HoldTime}
	if !history.ReturnTime.IsZero() {
		p.damper.returnTime = monotonic.FromTime(history.ReturnTime.Time)
	}
}

// getDownReason returns "" for a path that is in use.
func (p *path) getDownReason() string {
	switch holdTime := p.damper.getHoldTime(); {
	case !p.damper.isDown:
		return ""
	case holdTime > 0:
		return fmt.Sprintf("held down after repeated BFD failures, until BFD has been Up for %s", holdTime)
	default:
		return "BFD is down"
	}
}

func (p *path) describe(port *cardlink.Port, peer netip.Addr) api.BFDSession {
	status := p.session.GetStatus()
	if status.Failed && p.echo.phase == echoLost {
		status.Diagnostic = bfd.EchoFunctionFailed
	}
	if status.ChangedAt != p.changedAt {
		p.changedAt, p.changedAtWallClock = status.ChangedAt, status.ChangedAt.ToWallClock()
	}
	return api.BFDSession{
		Port:                          port.Name,
		Card:                          port.Card,
		Peer:                          peer,
		State:                         status.State.String(),
		RemoteState:                   status.RemoteState.String(),
		Since:                         p.changedAtWallClock,
		Diagnostic:                    status.Diagnostic.String(),
		LocalDiscriminator:            status.LocalDiscriminator,
		RemoteDiscriminator:           status.RemoteDiscriminator,
		TransmitIntervalMs:            float64(status.TransmitInterval) / float64(time.Millisecond),
		DetectionTimeMs:               float64(status.DetectionTime) / float64(time.Millisecond),
		RemoteControlPlaneIndependent: status.RemoteControlPlaneIndependent,
		DownCount:                     p.failureCount + status.FailureCount - p.status.FailureCount,
	}
}

func (p *path) logChange(logger *slog.Logger, port string, peer netip.Addr) {
	if p.session != nil && p.status.State != p.loggedState && p.status.State != bfd.Init {
		p.loggedState = p.status.State
		logger.Info("BFD state changed", "port", port, "peer", peer, "state", p.status.State.String(),
			"diagnostic", p.status.Diagnostic.String(), "failure_count", p.status.FailureCount)
	}
}
