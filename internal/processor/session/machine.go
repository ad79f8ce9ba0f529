package session

import (
	"cmp"
	"slices"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// machine is the state machine of one session. It performs no I/O and reads no
// clock. Every event is a method that step runs.
//
// handshake.go selects one connection, reset.go ends connections, restart.go
// decides what happens to routes, link.go applies the state of the link, inspection.go
// orders that with the end of a connection, and retry.go schedules new connections.
type machine struct {
	config     Config
	link       LinkState
	linkTimers linkTimers
	checkpoint Checkpoint
	lastEnding Ending

	// canInspect is set if the Peer has an Inspector.
	canInspect      bool
	inspectionCount uint64
	failureOrder    failureOrder

	// handshakes lists the open connections, oldest first.
	handshakes []*handshake
	// selected is the only connection on which a KEEPALIVE was sent, or nil.
	selected *handshake
	// collisionDeadline ends the wait for concurrent handshakes.
	collisionDeadline  time.Time
	hasBeenEstablished bool
	// hasInheritedForwardingBits stands for hasBeenEstablished of earlier processors.
	hasInheritedForwardingBits bool
	// omitsCapabilities is set from the refusal of an OPEN for its capabilities until the next
	// established connection, or an OPEN with capabilities (RFC 5492 section 3).
	omitsCapabilities bool

	families [route.FamilyCount]FamilyStatus
	// staleExtensions holds the time by which a reconnection moves each StaleDeadline.
	staleExtensions  [route.FamilyCount]time.Duration
	recoveryDeadline time.Time
	// hasAdoptedMarks is Adoption.HasStaleMarks until the next connection.
	hasAdoptedMarks route.FamilySet
	// isFlapCounted is set from a takeover that the neighbor took for a reset until
	// the session is established or down.
	isFlapCounted bool
	// isLocalRestart is set from a graceful clear or a reset by the card until the next connection.
	isLocalRestart bool
	// restartBitDeadline is the time until which an R bit may be left from the neighbor's last start.
	restartBitDeadline time.Time
	retry              retryState
	transfer           transferProgress

	now     time.Time
	effects []effect
}

func newMachine(config Config, adopted Adoption, now time.Time) *machine {
	m := &machine{config: config, checkpoint: adopted.Checkpoint, now: now}
	m.adopt(adopted)
	m.retry.restart(now)
	m.restoreState(adopted.State)
	if now.Before(adopted.HoldDownDeadline) {
		m.holdDown(adopted.HoldDownDeadline)
	}
	return m
}

// step advances the clock, applies event, which may be nil, and returns the
// effects. The caller steps again no later than getNextDeadline.
func (m *machine) step(now time.Time, event func(*machine)) []effect {
	m.now, m.effects = now, nil
	m.expireDeadlines()
	if event != nil {
		event(m)
	}
	m.enforceLink()
	m.selectConnection()
	m.dialIfDue()
	return m.effects
}

func (m *machine) emit(output effect) { m.effects = append(m.effects, output) }

// hasExpired reports false for the zero time, which means no deadline.
func (m *machine) hasExpired(deadline time.Time) bool {
	return !deadline.IsZero() && !m.now.Before(deadline)
}

// getNextDeadline returns the zero time if no timer runs.
func (m *machine) getNextDeadline() time.Time {
	deadlines := append(m.listLinkDeadlines(), m.collisionDeadline, m.recoveryDeadline, m.getDialTime(), m.getTransferPollTime())
	for _, family := range m.families {
		deadlines = append(deadlines, family.StaleDeadline)
	}
	if deadlines = slices.DeleteFunc(deadlines, time.Time.IsZero); len(deadlines) == 0 {
		return time.Time{}
	}
	return slices.MinFunc(deadlines, time.Time.Compare)
}

func (m *machine) isEstablished() bool { return m.selected != nil && m.selected.isEstablished }

func (m *machine) getStatus() Status {
	return Status{
		State: m.getState(), Checkpoint: m.checkpoint, Families: m.families, IsOnTrial: m.hasTrialConnection(), LastEnding: m.lastEnding,
	}
}

func (m *machine) getState() State {
	switch {
	case m.isEstablished():
		return StateEstablished
	case m.isUp():
		return StateRestarting
	case m.selected != nil:
		return StateOpenConfirm
	case len(m.handshakes) > 0 && !m.isBlockedByLink():
		return StateOpenSent
	case m.link != LinkUp || m.config.IsDisabled || m.now.Before(m.retry.idleUntil):
		return StateIdle
	case m.retry.isDialing:
		return StateConnect
	default:
		return StateActive
	}
}

// receiveRouteRefresh ignores BoRR and EoRR, because the OPEN does not offer
// enhanced route refresh (RFC 7313 section 4).
func (m *machine) receiveRouteRefresh(id connectionID, refresh bgp.RouteRefresh) {
	if m.requireEstablished(id, bgp.TypeRouteRefresh) && refresh.IsRequest(false) && m.families[refresh.Family].Up {
		m.emit(resendRoutes{id, refresh.Family})
	}
}

func (m *machine) holdDown(deadline time.Time) {
	reason := "one of its UPDATEs killed a processor, " + ErrHoldDown.Error()
	m.resetSession(bgp.OutOfResources, reason)
	m.retry.idleUntil, m.checkpoint.LastError = deadline, reason
}

func (m *machine) clear(mode ClearMode) {
	switch mode {
	case ClearSoft:
		m.refreshRoutes()
		return
	case ClearGraceful:
		m.restartConnection("graceful clear requested")
	case ClearHard:
		m.resetSession(bgp.AdministrativeReset, "hard clear requested")
	}
	m.retry.restart(m.now.Add(minRetryDelay))
}

func (m *machine) refreshRoutes() {
	for _, family := range route.Families {
		if !m.isEstablished() || !m.families[family].Up {
			continue
		}
		if m.selected.negotiated.Open.RouteRefresh {
			m.emit(requestRefresh{m.selected.id, family})
		}
		m.emit(resendRoutes{m.selected.id, family})
	}
}

func (m *machine) reconfigure(config Config, resetReason string) {
	m.config.Passive, m.config.GracePeriod, m.config.ShutdownMessage = config.Passive, config.GracePeriod, config.ShutdownMessage
	if config == m.config && resetReason == "" {
		return
	}
	code, data := bgp.ConfigurationChange, []byte(nil)
	if config.IsDisabled {
		code, data = bgp.AdministrativeShutdown, append([]byte{byte(len(config.ShutdownMessage))}, config.ShutdownMessage...)
	}
	m.resetSession(code, cmp.Or(resetReason, "session parameters changed"), data...)
	m.config = config
	m.retry.restart(m.now.Add(minRetryDelay))
}
