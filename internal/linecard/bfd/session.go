package bfd

import (
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/monotonic"
)

// SessionConfig describes a session of an Engine.
type SessionConfig struct {
	// Local and Remote are the endpoints at which the two sides receive.
	// Sessions of one Engine may share Local.
	Local, Remote netip.AddrPort
	Parameters    Parameters
	// Mode is the initial mode.
	Mode Mode
	// Failed is the initial Status.Failed.
	Failed bool
	// OnChange, if not nil, is called by Engine.ReportChanges with the latest status
	// after State, RemoteState, Failed, IsNeighborHeard or FailureCount has changed.
	// It may call methods of the engine and its sessions, and must not block.
	OnChange func(Status) `handover:"-"`
	// PathFailed, if not nil, follows Status.HasPathFailed. The cycle itself sets
	// it, so forwarding reacts without waiting for any goroutine.
	PathFailed *atomic.Bool `handover:"-"`
}

// Session is a running BFD session. Its setters take effect in the next cycle,
// which they request.
type Session struct {
	engine         *Engine `handover:"-"`
	config         SessionConfig
	sessionSockets `handover:"-"`
	// remoteAddress has no zone. Until a socket is connected, it may receive from others.
	remoteAddress netip.Addr

	// The next five fields belong to the cycle until the session is closed.
	machine *Machine
	timer   transmitTimer
	applied settings
	// lastArrival is the arrival time of the latest packet.
	lastArrival monotonic.Time
	// isFlagSet is the value last stored in PathFailed, which a successor may share.
	isFlagSet bool
	// repeatAt is 0, or when the cycles of a suspended engine transmit next. They change no other field.
	repeatAt monotonic.Time `handover:"-"`
	// The engine's exchange lock guards requested and published.
	requested settings
	published Status
	// reported belongs to Engine.ReportChanges.
	reported reportedState
	// The engine's mutex guards isRetired.
	isRetired bool
}

// settings are what the owner of a session can change.
type settings struct {
	parameters Parameters
	mode       Mode
	isCut      bool
}

// reportedState is the part of Status whose changes OnChange reports.
type reportedState struct {
	state, remoteState      State
	failed, isNeighborHeard bool
	failureCount            uint64
	restartDelay            time.Duration
}

func (s Status) getReportedState() reportedState {
	return reportedState{s.State, s.RemoteState, s.Failed, s.IsNeighborHeard, s.FailureCount, s.RestartDelay}
}

// AddSession starts a session. It replaces a retired one with the same endpoints.
func (e *Engine) AddSession(config SessionConfig) (_ *Session, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, other := range slices.Clone(e.sessions) {
		if other.isRetired && other.config.Local == config.Local && other.config.getSource() == config.getSource() {
			other.remove()
		}
	}
	now, discriminator := monotonic.Now(), e.drawDiscriminator()
	session := &Session{
		engine: e, config: config, remoteAddress: config.Remote.Addr().WithZone(""),
		machine: NewMachine(config.Parameters, discriminator, now), requested: settings{parameters: config.Parameters, mode: config.Mode},
	}
	if session.sessionSockets, err = e.openSockets(config, discriminator); err != nil {
		e.releaseEndpoint(config.Local)
		return nil, fmt.Errorf("add BFD session from %s to %s: %w", config.Local, config.Remote, err)
	}
	session.machine.status.Failed = config.Failed
	session.exchangeState(now)
	session.reported = session.published.getReportedState()
	e.sessions = append(e.sessions, session)
	e.publishSessions()
	return session, nil
}

// drawDiscriminator returns a random discriminator that is neither 0 nor in use.
func (e *Engine) drawDiscriminator() uint32 {
	for {
		discriminator := e.key.drawDiscriminator()
		if !slices.ContainsFunc(e.sessions, func(s *Session) bool { return s.GetStatus().LocalDiscriminator == discriminator }) {
			return discriminator
		}
	}
}

// GetStatus returns the status that the latest cycle has published.
func (s *Session) GetStatus() Status {
	s.engine.exchange.lock()
	defer s.engine.exchange.unlock()
	return s.published
}

// SetParameters changes the timers or the C bit. A session that is Up stays Up.
func (s *Session) SetParameters(parameters Parameters) {
	s.request(func() { s.requested.parameters = parameters })
}

// SetMode enables the session or holds it in state Down or AdminDown.
func (s *Session) SetMode(mode Mode) {
	s.request(func() { s.requested.mode = mode })
}

// SetCut emulates a cut link. While isCut is set, the session silently drops
// the packets of both directions, so that both sides time out.
func (s *Session) SetCut(isCut bool) {
	s.request(func() { s.requested.isCut = isCut })
}

func (s *Session) request(modify func()) {
	s.engine.exchange.lock()
	modify()
	s.engine.exchange.unlock()
	s.engine.requestCycle()
}

// Retire signals AdminDown, so that the neighbor sees no failure, and closes the
// session once the neighbor's detection time has passed (RFC 5880 section 6.8.16).
func (s *Session) Retire() {
	var duration time.Duration
	s.request(func() {
		s.requested.mode = Disabled
		duration = s.published.TransmitInterval * time.Duration(s.requested.parameters.Multiplier)
	})
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	s.isRetired = true
	time.AfterFunc(max(duration, slowInterval), s.Close)
}

// Close removes the session, which the neighbor sees as a failure unless
// SetMode(Disabled) came first. Closing it again has no effect.
func (s *Session) Close() {
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	s.remove()
}

// remove is Close for a caller that holds the engine's mutex.
func (s *Session) remove() {
	index := slices.Index(s.engine.sessions, s)
	if index < 0 {
		return
	}
	s.engine.sessions = slices.Delete(s.engine.sessions, index, index+1)
	s.engine.publishSessions()
	s.finishRequests()
	s.setPathFailed(false)
	s.close()
	s.engine.releaseEndpoint(s.config.Local)
}

// finishRequests does what the next cycle would have done for a removed session.
func (s *Session) finishRequests() {
	s.engine.exchange.lock()
	s.exchangeState(monotonic.Now())
	s.engine.exchange.unlock()
	if s.machine.HasUrgentPacket() {
		s.sendPacket()
	}
}

// exchangeState applies the requested settings and publishes the status. It
// reports whether OnChange is due. The caller holds the exchange lock.
func (s *Session) exchangeState(now monotonic.Time) (hasChanged bool) {
	if s.requested != s.applied {
		s.applied = s.requested
		s.machine.SetParameters(s.applied.parameters)
		s.machine.SetMode(s.applied.mode, now)
	}
	previous := s.published.getReportedState()
	s.published = s.machine.GetStatus()
	return s.published.getReportedState() != previous
}

func (s *Session) setPathFailed(hasFailed bool) {
	if flag := s.config.PathFailed; flag != nil && s.isFlagSet != hasFailed {
		s.isFlagSet = hasFailed
		flag.Store(hasFailed)
	}
}

// isAddressed reports whether a packet from source belongs to the session.
func (s *Session) isAddressed(packet *Packet, source netip.Addr) bool {
	if packet.YourDiscriminator == 0 {
		return source == s.remoteAddress
	}
	return packet.YourDiscriminator == s.machine.status.LocalDiscriminator
}

// receivePacket ignores a packet that a later one has overtaken on the session's other socket.
func (s *Session) receivePacket(packet Packet, arrival monotonic.Time) {
	if !s.applied.isCut && arrival >= s.lastArrival {
		s.lastArrival = arrival
		s.machine.Receive(packet, arrival)
	}
}

func (s *Session) sendPacket() {
	if encoded := s.machine.BuildPacket().Encode(); !s.applied.isCut {
		s.sender.Send(encoded[:])
	}
}
