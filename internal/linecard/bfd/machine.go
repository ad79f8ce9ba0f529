package bfd

import (
	"time"

	"nsfr/internal/platform/monotonic"
)

// slowInterval is the transmit interval of a session that is not Up. RFC 5880 section
// 6.8.3 allows no shorter one, and a BGP session does not wait for a slower handshake.
const slowInterval = time.Second

// maxRoundTripTime bounds the wait between two Poll sequences.
const maxRoundTripTime = 2 * time.Second

// Parameters are the local settings of a session.
type Parameters struct {
	// Interval is both the desired transmit and the required receive interval.
	Interval   time.Duration
	Multiplier uint8
	// ControlPlaneIndependent is the C bit: the session survives a failure of
	// this system's control plane.
	ControlPlaneIndependent bool
}

// Mode tells whether a session may come Up.
type Mode uint8

const (
	// Enabled runs the protocol.
	Enabled Mode = iota
	// ForcedDown signals Down, which the neighbor takes as a forwarding failure.
	ForcedDown
	// Disabled signals AdminDown, which is no failure (RFC 5882 section 3.2), and ends no earlier one.
	Disabled
	// Stopped signals AdminDown with the diagnostic Path Down (RFC 5880 section 6.8.16): this system
	// stops forwarding on purpose. A neighbor that ignores the diagnostic sees no failure.
	Stopped
)

// Status is a snapshot of a session.
type Status struct {
	State, RemoteState           State
	Diagnostic, RemoteDiagnostic Diagnostic
	// Failed is set from a path failure until the session is Up again or the
	// neighbor disables it. A session that has never been Up has not failed
	// (RFC 5882 sections 3.2 and 4.1).
	Failed bool
	// IsFailureConfirmed is set while Failed is, if the neighbor's end of the failed session has timed out.
	// Its BFD was running then, so no restart explains that. A card also sets it in its copy once its echo packets are lost.
	IsFailureConfirmed bool
	// IsFailurePlanned is set while Failed is, if the neighbor has announced the failure as in mode Stopped.
	IsFailurePlanned bool
	// IsNeighborHeard is set while the neighbor's packets arrive, in any state.
	IsNeighborHeard bool
	// FailureCount counts the path failures.
	FailureCount uint64
	// ChangedAt is the time at which the session entered State.
	ChangedAt                               monotonic.Time
	LocalDiscriminator, RemoteDiscriminator uint32
	// RemoteControlPlaneIndependent is the C bit of the latest received packet.
	RemoteControlPlaneIndependent bool
	// TransmitInterval and DetectionTime are the negotiated values.
	TransmitInterval, DetectionTime time.Duration
	// RestartDelay is how much longer than with short timers a new session may take to replace this one. It is 0 unless State is Up.
	RestartDelay time.Duration
}

// HasPathFailed reports whether forwarding to the neighbor is known to be broken.
// Without the neighbor's C bit, a failure may be a mere restart of its control
// plane (RFC 5882 section 4.3.2). A retired session is AdminDown, and says nothing about its successor's path.
func (s Status) HasPathFailed() bool {
	return s.Failed && s.State != AdminDown && s.ExcludesRestart()
}

// ExcludesRestart reports whether a failure cannot be a restart of the neighbor's control plane.
func (s Status) ExcludesRestart() bool {
	return s.RemoteControlPlaneIndependent || s.IsFailureConfirmed
}

// intervals is a pair of local timer values.
type intervals struct {
	transmit, receive time.Duration
}

// Machine is the state machine of one session in asynchronous mode (RFC 5880
// section 6.8). It performs no I/O and reads no clock. Its owner calls Receive
// for each packet and Expire from GetDetectionDeadline on, and sends
// BuildPacket every GetTransmitInterval and whenever HasUrgentPacket.
type Machine struct {
	status     Status
	parameters Parameters
	mode       Mode

	// advertised is sent to the neighbor, and effective drives the timers. They
	// differ only during a Poll sequence.
	advertised, effective intervals
	isPolling             bool
	isFinalPending        bool
	isChangeUnsent        bool
	// The latest Poll sequence began after pollTime. Answers to its repeated Polls arrive for
	// another round trip, so the next one waits for a packet from nextPollTime on.
	pollTime, nextPollTime monotonic.Time
	// The next repeatCount packets in state AdminDown keep repeatInterval, the one
	// of state Up. The neighbor would otherwise time out if the first is lost.
	repeatCount    int
	repeatInterval time.Duration

	// remote is the latest received packet. receivedAt is its arrival time, or
	// zero once the detection time has expired.
	remote     Packet
	receivedAt monotonic.Time
	// remoteInterval is the transmit interval that the neighbor may still use. FRR keeps
	// a longer one until its Poll is answered, which can take a whole cycle.
	remoteInterval time.Duration
	// upDiscriminator is the neighbor's discriminator when the session last came Up.
	upDiscriminator uint32
}

// NewMachine returns an Enabled session in state Down. discriminator must not be 0.
func NewMachine(parameters Parameters, discriminator uint32, now monotonic.Time) *Machine {
	m := &Machine{
		status:     Status{State: Down, ChangedAt: now, LocalDiscriminator: discriminator},
		parameters: parameters,
		remote:     Packet{State: Down, RequiredReceiveInterval: time.Microsecond},
	}
	m.advertiseIntervals()
	return m
}

// GetStatus returns a snapshot of the session.
func (m *Machine) GetStatus() Status {
	status := m.status
	status.IsFailureConfirmed = status.IsFailureConfirmed && status.Failed
	status.IsFailurePlanned = status.IsFailurePlanned && status.Failed
	status.RemoteState, status.RemoteDiagnostic = m.remote.State, m.remote.Diagnostic
	status.RemoteDiscriminator, status.IsNeighborHeard = m.remote.MyDiscriminator, m.receivedAt != 0
	status.RemoteControlPlaneIndependent = m.remote.ControlPlaneIndependent
	status.TransmitInterval, status.DetectionTime = m.GetTransmitInterval(), m.getDetectionTime()
	if status.State == Up {
		status.RestartDelay = m.getRestartDelay()
	}
	return status
}

// getRestartDelay covers BIRD and FRR, which ignore a new session until their detection
// time has passed, and a neighbor that keeps a long interval for the handshake.
func (m *Machine) getRestartDelay() (delay time.Duration) {
	const handshakePacketCount, shortDetectionTime = 3, 3 * slowInterval
	if detectionTime := time.Duration(m.parameters.Multiplier) * m.GetTransmitInterval(); detectionTime > shortDetectionTime {
		delay = detectionTime
	}
	if interval := max(m.GetTransmitInterval(), m.effective.receive, m.remoteInterval); interval > slowInterval {
		delay += handshakePacketCount * interval
	}
	return delay
}

// SetParameters changes the timers without changing the state.
func (m *Machine) SetParameters(parameters Parameters) {
	m.parameters = parameters
	m.advertiseIntervals()
}

// SetMode enables the session or holds it in state Down or AdminDown.
func (m *Machine) SetMode(mode Mode, now monotonic.Time) {
	if mode == m.mode {
		return
	}
	m.mode = mode
	switch mode {
	case Enabled:
		m.enterState(Down, m.status.Diagnostic, now)
	case ForcedDown:
		m.enterState(Down, PathDown, now)
	case Disabled:
		m.repeatCount, m.repeatInterval = int(m.parameters.Multiplier)+1, m.GetTransmitInterval()
		m.enterState(AdminDown, AdministrativelyDown, now)
	case Stopped:
		m.enterState(AdminDown, PathDown, now)
	}
}

// Receive processes a packet that ParsePacket accepted and that arrived at
// arrival (RFC 5880 section 6.8.6).
func (m *Machine) Receive(packet Packet, arrival monotonic.Time) {
	if packet.YourDiscriminator != 0 && packet.YourDiscriminator != m.status.LocalDiscriminator {
		return
	}
	m.remote, m.receivedAt = packet, arrival
	if !packet.Poll && !packet.Final || packet.DesiredTransmitInterval > m.remoteInterval {
		m.remoteInterval = packet.DesiredTransmitInterval
	}
	if packet.Final && m.isPolling {
		m.isPolling, m.effective = false, m.advertised
		m.nextPollTime = arrival.Add(min(arrival.Sub(m.pollTime), maxRoundTripTime) + maxCycleInterval)
	} else if !packet.Final {
		// A packet without Final separates two Poll sequences (section 6.8.3).
		m.advertiseIntervals()
	}
	m.isFinalPending = m.isFinalPending || packet.Poll && m.mode != Disabled
	if m.mode == Enabled {
		m.followRemoteState(arrival)
	} else if packet.disablesSession() {
		m.status.Failed = false
	}
}

func (m *Machine) followRemoteState(now monotonic.Time) {
	switch local, remote := m.status.State, m.remote.State; {
	case remote == AdminDown && local == Down:
		m.status.Failed = m.status.Failed && !m.remote.disablesSession()
	case remote == AdminDown, remote == Down && local == Up:
		m.enterState(Down, NeighborSignaledDown, now)
	case remote == Down && local == Down:
		m.enterState(Init, m.status.Diagnostic, now)
	case remote == Init && local != Up, remote == Up && local == Init:
		m.enterState(Up, NoDiagnostic, now)
		m.upDiscriminator = m.remote.MyDiscriminator
	}
	// Any Down of the failed session counts, since the first one can be lost.
	if m.status.Failed && m.remote.State == Down && m.remote.Diagnostic == DetectionTimeExpired && m.remote.MyDiscriminator == m.upDiscriminator {
		m.status.IsFailureConfirmed = true
	}
}

// GetDetectionDeadline returns the time at which the neighbor counts as lost,
// or the zero time if it already does.
func (m *Machine) GetDetectionDeadline() monotonic.Time {
	if m.receivedAt == 0 {
		return 0
	}
	return m.receivedAt.Add(m.getDetectionTime())
}

func (m *Machine) getDetectionTime() time.Duration {
	return time.Duration(m.remote.Multiplier) * max(m.effective.receive, m.remoteInterval)
}

// DiscountStall leaves the time from start to end, in which the owner could not run,
// out of the detection time.
func (m *Machine) DiscountStall(start, end monotonic.Time) {
	if m.receivedAt != 0 && m.receivedAt < end {
		m.receivedAt = m.receivedAt.Add(end.Sub(max(start, m.receivedAt)))
	}
}

// Expire takes the session Down if the detection deadline has passed (RFC 5880
// section 6.8.4). Every packet that arrived before now must have been received.
func (m *Machine) Expire(now monotonic.Time) {
	if m.receivedAt == 0 || now < m.GetDetectionDeadline() {
		return
	}
	m.receivedAt = 0
	m.remote.State, m.remote.MyDiscriminator = Down, 0
	m.remote.RequiredReceiveInterval = time.Microsecond // Section 6.8.18.
	if m.status.State >= Init {
		m.enterState(Down, DetectionTimeExpired, now)
	}
}

// GetTransmitInterval returns the interval between periodic packets before
// jitter, or 0 if the neighbor asks for none (RFC 5880 section 6.8.7).
func (m *Machine) GetTransmitInterval() time.Duration {
	isDemandActive := m.remote.Demand && m.remote.State == Up && m.status.State == Up && !m.isPolling
	if m.remote.RequiredReceiveInterval == 0 || isDemandActive {
		return 0
	}
	if m.status.State == AdminDown && m.repeatCount > 0 {
		return max(m.repeatInterval, m.remote.RequiredReceiveInterval)
	}
	return max(m.effective.transmit, m.remote.RequiredReceiveInterval)
}

// HasUrgentPacket reports whether a change of state or the answer to a Poll
// should be sent without waiting for the next periodic packet.
func (m *Machine) HasUrgentPacket() bool {
	return m.isFinalPending || m.isChangeUnsent
}

// BuildPacket returns the next packet, which the caller must send.
func (m *Machine) BuildPacket() Packet {
	packet := Packet{
		State:                   m.status.State,
		Diagnostic:              m.status.Diagnostic,
		Poll:                    m.isPolling && !m.isFinalPending,
		Final:                   m.isFinalPending,
		ControlPlaneIndependent: m.parameters.ControlPlaneIndependent,
		Multiplier:              m.parameters.Multiplier,
		MyDiscriminator:         m.status.LocalDiscriminator,
		YourDiscriminator:       m.remote.MyDiscriminator,
		DesiredTransmitInterval: m.advertised.transmit,
		RequiredReceiveInterval: m.advertised.receive,
	}
	m.isFinalPending, m.isChangeUnsent, m.repeatCount = false, false, max(m.repeatCount-1, 0)
	return packet
}

func (m *Machine) enterState(state State, diagnostic Diagnostic, now monotonic.Time) {
	switch {
	case state == Up, m.remote.disablesSession():
		m.status.Failed = false
	case m.status.State == Up && state != AdminDown:
		m.status.Failed, m.status.IsFailureConfirmed = true, false
		m.status.IsFailurePlanned = m.remote.State == AdminDown
		m.status.FailureCount++
	}
	if state != m.status.State {
		m.status.ChangedAt = now
	}
	m.status.State, m.status.Diagnostic = state, diagnostic
	m.isChangeUnsent = true
	m.advertiseIntervals()
}

// advertiseIntervals brings the advertised intervals in line with the state and
// the parameters. While the session is Up that takes a Poll sequence, during
// which the timers keep the safer of the old and new values (section 6.8.3).
func (m *Machine) advertiseIntervals() {
	desired := intervals{transmit: m.parameters.Interval, receive: m.parameters.Interval}
	switch {
	case m.status.State != Up:
		desired = intervals{transmit: slowInterval, receive: min(desired.receive, slowInterval)}
		m.advertised, m.effective, m.isPolling, m.nextPollTime = desired, desired, false, 0
	case desired != m.advertised && !m.isPolling && m.receivedAt >= m.nextPollTime:
		m.advertised, m.isPolling, m.pollTime = desired, true, m.receivedAt
		m.effective = intervals{min(m.effective.transmit, desired.transmit), max(m.effective.receive, desired.receive)}
	}
}
