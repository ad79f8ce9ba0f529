package consensus

import (
	"time"

	"nsfr/internal/chassis/fabric"
)

// A card's successor has the whole record of a predecessor that will never vote again. It is therefore the same voter,
// whose connections have all been replaced, and need not learn. Forwarding has not stopped, so each side expects the other
// to return. Invariant: a member that is expected counts as reachable, but never as a vote.

// returnTimeout is how long after a handover a member is expected.
const returnTimeout = HeartbeatTimeout

type handoverState struct {
	// returnDeadlines holds a running time for each member that is expected to connect, and otherwise 0.
	returnDeadlines [fabric.ProcessorCount + fabric.MaximumCardCount]time.Duration
	// liveEpoch is zero, or the epoch whose processor the predecessor followed.
	liveEpoch fabric.Epoch
}

// GetFarewell returns the last message of a card whose successor has taken over.
func (m *Machine) GetFarewell() Message {
	return Message{State: m.GetState(), Stamp: Stamp{Incarnation: m.incarnation, Time: m.lastStampTime + 1}, HasHandedOver: true}
}

// ReportHandover reports the farewell of member. It implies Disconnect.
func (m *Machine) ReportHandover(member fabric.Member) {
	m.Disconnect(member)
	m.handover.returnDeadlines[member] = m.runningTime + returnTimeout
}

// InheritView takes the last view of a predecessor, or the zero value. It follows LearnRecord with the
// predecessor's record, and precedes the first Advance.
func (m *Machine) InheritView(view View) {
	if view.Learned {
		m.role = RoleVoter
	}
	if view.ProcessorLive {
		m.handover.liveEpoch = view.Epoch
	}
	for member := range view.Reachable.All() {
		if member != m.self {
			m.handover.returnDeadlines[member] = returnTimeout
		}
	}
}

// awaitsIncumbent reports whether the active processor of the predecessor has yet to connect.
func (m *Machine) awaitsIncumbent() bool {
	epoch := m.handover.liveEpoch
	return !epoch.IsZero() && epoch == m.record.Epoch && m.getReturning().Contains(epoch.Holder())
}

// IsStoring reports whether an Actions.Store awaits its FinishStore.
func (m *Machine) IsStoring() bool { return m.storing }

// getReturning returns the members whose connection is still expected after a handover.
func (m *Machine) getReturning() (returning fabric.MemberSet) {
	for index := range m.peers {
		if m.runningTime < m.handover.returnDeadlines[index] {
			returning = returning.With(fabric.Member(index))
		}
	}
	return returning
}
