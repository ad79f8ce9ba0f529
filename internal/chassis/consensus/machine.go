// Package consensus decides which processor is active and which config is
// committed. It is a pure state machine: no goroutine, socket, file or clock.
// Package redundancy runs one Machine in every process of a router.
//
// The protocol is Paxos over a single register, the config Version, with the
// epoch as the ballot. It is state-based: every message is the sender's whole
// State, and a receiver keeps the maximum of each Record field. Votes, leases
// and acknowledgements are predicates over the latest states, so there is
// nothing to retransmit.
//
//	learning --> voter <--> candidate --> active
//	               ^-------------------------'
//
// A caller reports events through the methods of Machine, then calls Advance
// and carries out the Actions.
//
// # Why an acknowledged commit survives
//
//  1. A majority has fsynced its Version, in the epoch that published it.
//  2. Every later election needs a majority too, so the winner hears of that version or a later one. Learning
//     (learning.go) keeps that true when disks are lost.
//  3. A processor may win only if it holds that version's snapshot.
//  4. The winner commits the config again under its own epoch, and answers no read until then. A version that its
//     predecessor published but no voter had can therefore not reappear.
//
// Timeouts only tell a replaced processor when to stop. The one timing assumption is that the monotonic clocks of the
// processes run at the same rate.
package consensus

import (
	"time"

	"nsfr/internal/chassis/fabric"
)

const (
	// HeartbeatInterval is the longest time between two messages to or from a processor.
	HeartbeatInterval = 250 * time.Millisecond
	// HeartbeatTimeout is the silence after which a connection is closed. It is
	// also the age after which a reported State counts toward no quorum.
	HeartbeatTimeout = time.Second
	// recommitDelay is about the duration of a takeover: see isStoreDue.
	recommitDelay = 50 * time.Millisecond
)

// Actions is the output of Advance.
type Actions struct {
	// Close names connections to close. The machine has already forgotten them.
	Close fabric.MemberSet
	// Store, unless nil, is to be fsynced and answered with FinishStore.
	Store *Record
	// Fetch, unless zero, is to be copied from the other processor, or from the
	// startup config if it is the initial snapshot, and answered with SetSnapshots
	// and FinishFetch.
	Fetch SnapshotID
	// Messages need not wait for Store. They are valid until the next Advance.
	Messages []Envelope
	// Deadline is the time of the next Advance if no event comes first.
	Deadline time.Duration
}

// Envelope is a message and its recipient.
type Envelope struct {
	To      fabric.Member
	Message Message
}

// peer is what a machine knows about one connection. It is zero without one.
type peer struct {
	State
	connected bool
	reachable bool // A message has arrived, so State is valid.
	stamp     Stamp
	vacancy   time.Duration
	// echoTime is the time of our latest message that State reflects, or 0.
	echoTime time.Duration
	// busyDeadline is the time up to which its latest message shows that it gets CPU time.
	busyDeadline time.Duration
	// idleStartTime is the time since which it has been active, punctual and not busy.
	idleStartTime time.Duration

	heard    bool // An event has arrived since the last Advance.
	replyDue bool
	// Both durations count running time only.
	silence time.Duration
	age     time.Duration
}

// Machine is the protocol state of one process. It is not safe for concurrent use.
type Machine struct {
	self        fabric.Member
	incarnation uint64
	quorums     Quorums
	peers       []peer // Indexed by member. The element of self stays zero.

	// now is the caller's monotonic clock, which decides whether a State is
	// fresh. runningTime excludes the time by which Advance was late, and drives
	// every timeout. One stall thus adds at most HeartbeatInterval to a silence,
	// and a descheduled process reads its sockets before it declares a timeout.
	now            time.Duration
	runningTime    time.Duration
	deadline       time.Duration
	nextHeartbeat  time.Duration
	heartbeatCount uint64
	lastStampTime  time.Duration
	// roundTime is the stamp time that every peer is asked to echo.
	roundTime time.Duration

	role       Role
	cause      Cause
	record     Record
	durable    Record
	storing    bool
	diskFailed bool
	health     Health
	announced  State
	outbox     []Envelope
	// standbyTimeout is the argument of SetStandbyTimeout.
	standbyTimeout time.Duration
	preemption     preemptionState

	learning learningState
	election electionState
	config   configState
	vacancy  vacancyState
	silence  silenceState
	handover handoverState
}

// New returns the machine of a process that starts at time 0 with the record
// that it found on its disk. incarnation must differ at each start, and not be 0.
func New(self fabric.Member, memberCount int, incarnation uint64, durable Record) *Machine {
	machine := &Machine{
		self: self, incarnation: incarnation, quorums: GetQuorums(memberCount), peers: make([]peer, memberCount),
		record: durable, durable: durable,
	}
	machine.StartRound()
	return machine
}

// Connect reports a new connection to member, which replaces any previous one.
func (m *Machine) Connect(member fabric.Member) {
	m.Disconnect(member)
	m.peers[member] = peer{connected: true, heard: true, replyDue: true}
}

// Disconnect reports that the connection to member has closed.
func (m *Machine) Disconnect(member fabric.Member) { m.dropPeer(member, CauseConnectionClosed) }

func (m *Machine) dropPeer(member fabric.Member, cause Cause) {
	if m.getIncumbent() == &m.peers[member] {
		m.cause, m.vacancy.silence = cause, HeartbeatTimeout
	}
	if m.role == RoleActive && m.peers[member].reachable {
		m.election.interruptedIncarnations[member] = m.peers[member].stamp.Incarnation
	}
	m.peers[member] = peer{}
}

// ReportExit reports that the process of member has exited. It implies Disconnect.
func (m *Machine) ReportExit(member fabric.Member) {
	m.Disconnect(member)
	if member == m.record.Epoch.Holder() && m.cause == CauseConnectionClosed {
		m.cause, m.vacancy.exitedEpoch = CauseProcessExited, m.record.Epoch
	}
}

// Receive reports a message on the current connection to from.
func (m *Machine) Receive(from fabric.Member, message *Message) {
	sender := &m.peers[from]
	if message.Stamp.Time < sender.stamp.Time {
		return
	}
	if m.getIncumbent() == sender && message.Role != RoleActive {
		m.cause = message.Cause
	}
	if message.Stamp.Time > sender.stamp.Time {
		m.recordLoad(sender, message)
	}
	sender.State, sender.stamp, sender.vacancy = message.State, message.Stamp, message.Vacancy
	sender.reachable, sender.heard, m.handover.returnDeadlines[from] = true, true, 0
	sender.replyDue = sender.replyDue || message.ReplyRequested
	if message.Echo.Incarnation == m.incarnation {
		sender.echoTime = message.Echo.Time
	}
	if m.role == RoleActive && message.Epoch.Compare(m.record.Epoch) > 0 {
		m.stepDown(CauseSuperseded)
	}
	m.record = m.record.Merge(message.Record)
}

// GetOverdue returns the connected members that the next Advance may time out.
func (m *Machine) GetOverdue() (overdue fabric.MemberSet) {
	for index := range m.peers {
		if m.peers[index].silence >= HeartbeatTimeout-HeartbeatInterval {
			overdue = overdue.With(fabric.Member(index))
		}
	}
	return overdue
}

// NoteInput reports input from a connected member that has not been read yet.
func (m *Machine) NoteInput(from fabric.Member) { m.peers[from].heard = true }

// FinishStore reports the result of Actions.Store.
func (m *Machine) FinishStore(record Record, succeeded bool) {
	m.storing, m.diskFailed = false, !succeeded
	if succeeded {
		m.durable = record
	}
}

// ReportDiskFailure reports that a write would fail. The next successful one ends the failure.
func (m *Machine) ReportDiskFailure() { m.diskFailed = true }

// ReportRecordLoss reports that the stored record has been deleted, so that it is stored again.
func (m *Machine) ReportRecordLoss() { m.durable = Record{} }

// SetHealth replaces the health of this process.
func (m *Machine) SetHealth(health Health) { m.health = health }

// Round identifies a moment. A peer answers it with any later State.
type Round time.Duration

// StartRound asks every peer for its current state.
func (m *Machine) StartRound() Round {
	m.roundTime = m.lastStampTime + 1
	return Round(m.roundTime)
}

// Advance applies the events reported since the previous call. now is the time
// since the start of the process, and never decreases.
func (m *Machine) Advance(now time.Duration) Actions {
	actions := Actions{Close: m.advanceClock(now)}
	// A heartbeat goes out early if the process is awake anyway. The first one in
	// a router thus triggers all others, and each process wakes once per interval.
	heartbeatDue := m.runningTime >= m.nextHeartbeat-HeartbeatInterval/2
	if heartbeatDue {
		m.nextHeartbeat = m.runningTime + HeartbeatInterval
		m.heartbeatCount++
	}
	if m.role == RoleLearning {
		m.advanceLearning()
	}
	m.advanceVacancy()
	m.advancePreemption()
	m.advanceSilence()
	m.grantClaim()
	if m.self.IsProcessor() {
		m.advanceElection()
		m.advanceCommit()
		actions.Fetch = m.selectFetch(heartbeatDue)
	}
	if m.isStoreDue(heartbeatDue) {
		m.storing = true
		actions.Store = new(m.record)
	}
	actions.Messages = m.collectMessages(heartbeatDue)
	m.deadline = now + m.getSleepDuration()
	actions.Deadline = m.deadline
	return actions
}

// isStoreDue retries a failed write once per heartbeat. It keeps the write that only
// repeats the config under a new epoch out of the takeover, unless routing waits for it.
func (m *Machine) isStoreDue(heartbeatDue bool) bool {
	switch {
	case m.storing:
		return false
	case m.diskFailed:
		return heartbeatDue
	case m.record.Epoch != m.durable.Epoch || m.record.Version.Snapshot != m.durable.Version.Snapshot:
		return true
	}
	incumbent := m.getIncumbent()
	isRouting := m.MayRoute() || incumbent != nil && incumbent.Routing
	return m.record != m.durable && (!isRouting || m.runningTime >= m.vacancy.endTime+recommitDelay)
}

// advanceClock returns the members that have timed out.
func (m *Machine) advanceClock(now time.Duration) (timedOut fabric.MemberSet) {
	elapsed := min(now, m.deadline) - m.now
	m.now = now
	m.runningTime += elapsed
	for index := range m.peers {
		peer := &m.peers[index]
		if !peer.connected {
			continue
		}
		peer.age += elapsed
		peer.silence += elapsed
		if peer.heard {
			peer.heard, peer.silence = false, 0
		}
		if peer.silence >= HeartbeatTimeout {
			m.dropPeer(fabric.Member(index), CauseHeartbeatTimeout)
			timedOut = timedOut.With(fabric.Member(index))
		}
	}
	return timedOut
}

// getSleepDuration is exact for heartbeat timeouts and recommitDelay. The other
// timers are checked at each heartbeat.
func (m *Machine) getSleepDuration() time.Duration {
	duration := m.nextHeartbeat - m.runningTime
	if remaining := m.vacancy.endTime + recommitDelay - m.runningTime; remaining > 0 && m.hasIncumbent() {
		duration = min(duration, remaining)
	}
	for index := range m.peers {
		duration = min(duration, HeartbeatTimeout-m.peers[index].silence)
	}
	return duration
}

// collectMessages announces changes at once. Between two cards, only a new role is
// that urgent, and a new epoch whose holder does not reach the recipient. Every second
// heartbeat is skipped there, because those links are most of the mesh.
func (m *Machine) collectMessages(heartbeatDue bool) []Envelope {
	state := m.GetState()
	changed := state != m.announced
	sendToAll := heartbeatDue && m.heartbeatCount%2 == 0 || m.roundTime > m.lastStampTime || state.Role != m.announced.Role
	var unawareOfEpoch fabric.MemberSet
	if state.Epoch != m.announced.Epoch {
		unawareOfEpoch = ^m.peers[state.Epoch.Holder()].Reachable
	}
	m.announced = state
	m.lastStampTime = max(m.now, m.lastStampTime+1)
	m.outbox = m.outbox[:0]
	for index := range m.peers {
		peer, member := &m.peers[index], fabric.Member(index)
		hasProcessor := m.self.IsProcessor() || member.IsProcessor()
		if peer.connected && (sendToAll || peer.replyDue || unawareOfEpoch.Contains(member) || hasProcessor && (changed || heartbeatDue)) {
			peer.replyDue = false
			m.outbox = append(m.outbox, Envelope{To: member, Message: Message{
				State: state, Stamp: Stamp{Incarnation: m.incarnation, Time: m.lastStampTime},
				Echo: peer.stamp, ReplyRequested: peer.echoTime < m.roundTime, Vacancy: m.getVacancy(), Busy: m.preemption.isBusy,
			}})
		}
	}
	return m.outbox
}

// GetState returns what this process tells the others.
func (m *Machine) GetState() State {
	state := State{
		Record: m.record, Health: m.health, Role: m.role, Cause: m.cause, DiskFailed: m.diskFailed, Unbound: m.isUnbound(),
		EpochDurable: m.durable.Epoch == m.record.Epoch, VersionDurable: m.durable.Version == m.record.Version,
		HasIncumbent: m.hasIncumbent(), Reachable: m.getReachable() | m.getReturning(), Claim: m.election.claim,
		StandbyTimeout: m.standbyTimeout, Starvation: m.preemption.starvation, Preempts: m.preempts(), Suspicion: m.silence.suspicion,
	}
	if m.role == RoleActive {
		state.SilenceTimeout = m.silence.timeout
	}
	if m.self.IsProcessor() {
		m.describeConfig(&state)
	}
	state.Capable = m.getCapableProcessors(&state)
	return state
}

// GetMemberState returns the latest state of member, and whether it is reachable.
func (m *Machine) GetMemberState(member fabric.Member) (State, bool) {
	if member == m.self {
		return m.GetState(), true
	}
	return m.peers[member].State, m.peers[member].reachable
}

// GetIncarnation returns that of the process of member, or 0 if its link has delivered no message.
func (m *Machine) GetIncarnation(member fabric.Member) uint64 {
	return m.peers[member].stamp.Incarnation
}

// getOtherProcessor is valid on a processor only.
func (m *Machine) getOtherProcessor() *peer { return &m.peers[1-m.self] }
