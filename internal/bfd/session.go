package bfd

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/udpbatch"
)

// SessionConfig describes a session of an Engine.
type SessionConfig struct {
	// Local and Remote are the endpoints at which the two sides receive.
	// Sessions of one Engine may share Local.
	Local, Remote netip.AddrPort
	Parameters    Parameters
	// Mode is the initial mode.
	Mode Mode
	// OnChange, if not nil, is called after each change of State, RemoteState or
	// Failed, in order, on the goroutine of Engine.Run. It may call methods of
	// the engine and its sessions, and must not block.
	OnChange func(Status)
}

// Session is a running BFD session.
type Session struct {
	engine   *Engine
	config   SessionConfig
	machine  *Machine
	sender   *udpbatch.Conn
	isCut    bool
	reported reportedState
	buffer   [PacketSize]byte
}

// reportedState is the part of Status whose changes OnChange reports.
type reportedState struct {
	state, remoteState State
	failed             bool
}

// AddSession binds config.Local, unless another session has, and starts a session.
func (e *Engine) AddSession(config SessionConfig) (*Session, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := time.Now()
	session := &Session{engine: e, config: config, machine: NewMachine(config.Parameters, e.drawDiscriminator(), now)}
	if err := session.attachEndpoint(); err != nil {
		e.releaseEndpoint(config.Local)
		return nil, fmt.Errorf("add BFD session from %s to %s: %w", config.Local, config.Remote, err)
	}
	session.machine.SetMode(config.Mode, now)
	session.reported = session.getReportedState()
	e.sessions = append(e.sessions, session)
	e.wakeup.Notify()
	return session, nil
}

// drawDiscriminator returns a random discriminator that is neither 0 nor in use.
func (e *Engine) drawDiscriminator() uint32 {
	for {
		discriminator := 1 + rand.Uint32N(math.MaxUint32)
		if !slices.ContainsFunc(e.sessions, func(s *Session) bool { return s.machine.status.LocalDiscriminator == discriminator }) {
			return discriminator
		}
	}
}

// releaseEndpoint closes the endpoint at local if no session uses it.
func (e *Engine) releaseEndpoint(local netip.AddrPort) {
	if endpoint := e.endpoints[local]; endpoint != nil && len(endpoint.sessions) == 0 {
		endpoint.close()
		delete(e.endpoints, local)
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

// GetStatus returns a snapshot of the session.
func (s *Session) GetStatus() Status {
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	return s.machine.GetStatus()
}

// SetParameters changes the timers or the C bit. A session that is Up stays Up.
func (s *Session) SetParameters(parameters Parameters) {
	s.update(func() { s.machine.SetParameters(parameters) })
}

// SetMode enables the session or holds it in state Down or AdminDown. The
// neighbor is told before SetMode returns.
func (s *Session) SetMode(mode Mode) {
	s.update(func() {
		s.machine.SetMode(mode, time.Now())
		if s.machine.HasUrgentPacket() {
			s.queuePacket()
			s.engine.writer.Flush()
		}
	})
}

// SetCut emulates a cut link. While isCut is set, the session silently drops
// the packets of both directions, so that both sides time out.
func (s *Session) SetCut(isCut bool) {
	s.update(func() {
		// Packets that arrived since the last cycle precede the change.
		if endpoint := s.engine.endpoints[s.config.Local]; endpoint != nil {
			s.engine.receivePackets(endpoint, time.Now())
		}
		s.isCut = isCut
	})
}

// Close removes the session silently, which the neighbor sees as a failure
// unless SetMode(Disabled) came first. Closing it again has no effect.
func (s *Session) Close() {
	s.update(s.remove)
}

func (s *Session) update(modify func()) {
	s.engine.mutex.Lock()
	defer s.engine.mutex.Unlock()
	modify()
	s.recordChange()
	s.engine.wakeup.Notify()
}

// The methods below require the engine's mutex.

func (s *Session) remove() {
	index := slices.Index(s.engine.sessions, s)
	if index < 0 {
		return
	}
	s.engine.sessions = slices.Delete(s.engine.sessions, index, index+1)
	s.isCut = true
	endpoint := s.engine.endpoints[s.config.Local]
	delete(endpoint.sessions, endpoint.getSessionKey(s.config.Remote))
	s.engine.releaseEndpoint(s.config.Local)
}

func (s *Session) queuePacket() {
	if s.machine.HasUrgentPacket() {
		s.engine.cycleInterval = handshakeInterval
	}
	if packet := s.machine.BuildPacket(); !s.isCut {
		s.engine.writer.Add(s.sender, packet.Append(s.buffer[:0]), s.config.Remote)
	}
}

func (s *Session) getReportedState() reportedState {
	return reportedState{s.machine.status.State, s.machine.remote.State, s.machine.status.Failed}
}

func (s *Session) recordChange() {
	current := s.getReportedState()
	if current != s.reported && s.config.OnChange != nil {
		s.engine.changes = append(s.engine.changes, change{s.config.OnChange, s.machine.GetStatus()})
	}
	s.reported = current
}
