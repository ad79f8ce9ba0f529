package bfd

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"

	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/udpbatch"
)

// SessionConfig describes a session of an Engine.
type SessionConfig struct {
	// Local and Remote are the endpoints at which the two sides receive.
	// Sessions of one Engine may share Local.
	Local, Remote netip.AddrPort
	Parameters    Parameters
	// Mode is the initial mode.
	Mode Mode
	// OnChange, if not nil, is called by Engine.ReportChanges with the latest status
	// after State, RemoteState, Failed or FailureCount has changed. It may call
	// methods of the engine and its sessions, and must not block.
	OnChange func(Status)
	// PathFailed, if not nil, follows Status.HasPathFailed. The cycle itself sets
	// it, so forwarding reacts without waiting for any goroutine.
	PathFailed *atomic.Bool
}

// Session is a running BFD session. Its setters take effect in the next cycle,
// which they request.
type Session struct {
	engine *Engine
	config SessionConfig
	sender *udpbatch.Conn

	// machine, timer and applied belong to the cycle until the session is closed.
	machine *Machine
	timer   transmitTimer
	applied settings
	// The engine's exchange lock guards requested and published.
	requested settings
	published Status
	// reported belongs to Engine.ReportChanges.
	reported reportedState
}

// settings are what the owner of a session can change.
type settings struct {
	parameters Parameters
	mode       Mode
	isCut      bool
}

// reportedState is the part of Status whose changes OnChange reports.
type reportedState struct {
	state, remoteState State
	failed             bool
	failureCount       uint64
}

func (s Status) getReportedState() reportedState {
	return reportedState{s.State, s.RemoteState, s.Failed, s.FailureCount}
}

// AddSession binds config.Local, unless another session has, and starts a session.
func (e *Engine) AddSession(config SessionConfig) (*Session, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := monotonic.Now()
	session := &Session{
		engine: e, config: config, machine: NewMachine(config.Parameters, e.drawDiscriminator(), now),
		requested: settings{parameters: config.Parameters, mode: config.Mode},
	}
	if err := session.attachEndpoint(); err != nil {
		e.releaseEndpoint(config.Local)
		return nil, fmt.Errorf("add BFD session from %s to %s: %w", config.Local, config.Remote, err)
	}
	session.exchangeState(now)
	session.reported = session.published.getReportedState()
	e.sessions = append(e.sessions, session)
	e.publishSessions()
	return session, nil
}

// drawDiscriminator returns a random discriminator that is neither 0 nor in use.
func (e *Engine) drawDiscriminator() uint32 {
	for {
		discriminator := 1 + rand.Uint32N(math.MaxUint32)
		if !slices.ContainsFunc(e.sessions, func(s *Session) bool { return s.GetStatus().LocalDiscriminator == discriminator }) {
			return discriminator
		}
	}
}

// releaseEndpoint closes the endpoint at local if no session uses it.
func (e *Engine) releaseEndpoint(local netip.AddrPort) {
	if endpoint := e.endpoints[local]; endpoint != nil && len(endpoint.sessions) == 0 {
		delete(e.endpoints, local)
		e.publishSessions()
		endpoint.close()
	}
}

func (s *Session) attachEndpoint() (err error) {
	endpoint := s.engine.endpoints[s.config.Local]
	if endpoint == nil {
		if endpoint, err = openEndpoint(s.config.Local); err != nil {
			return err
		}
		s.engine.endpoints[s.config.Local] = endpoint
	}
	key := endpoint.getSessionKey(s.config.Remote)
	if other := endpoint.sessions[key]; other != nil {
		return fmt.Errorf("its packets cannot be told from those of the session to %s", other.config.Remote)
	}
	if s.sender, err = endpoint.openSender(s.config.Remote); err != nil {
		return err
	}
	endpoint.sessions[key] = s
	return nil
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

// Close removes the session, which the neighbor sees as a failure unless
// SetMode(Disabled) came first. Closing it again has no effect.
func (s *Session) Close() {
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	index := slices.Index(s.engine.sessions, s)
	if index < 0 {
		return
	}
	s.engine.sessions = slices.Delete(s.engine.sessions, index, index+1)
	endpoint := s.engine.endpoints[s.config.Local]
	delete(endpoint.sessions, endpoint.getSessionKey(s.config.Remote))
	s.engine.publishSessions()
	s.finishRequests()
	s.setPathFailed(false)
	s.engine.releaseEndpoint(s.config.Local)
}

// finishRequests does what the next cycle would have done for a removed session.
func (s *Session) finishRequests() {
	s.engine.exchange.lock()
	s.exchangeState(monotonic.Now())
	s.engine.exchange.unlock()
	if s.machine.HasUrgentPacket() {
		s.queuePacket(udpbatch.NewWriter(1)) // A full queue is sent at once.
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
	if flag := s.config.PathFailed; flag != nil && flag.Load() != hasFailed {
		flag.Store(hasFailed)
	}
}

func (s *Session) queuePacket(writer *udpbatch.Writer) {
	if encoded := s.machine.BuildPacket().Encode(); !s.applied.isCut {
		writer.Add(s.sender, encoded[:], s.config.Remote)
	}
}
