package consensus

import "nsfr/internal/chassis/fabric"

// View is what one process knows about the router. It is comparable.
type View struct {
	// Learned is false from the start of the process until it has learned the
	// highest epoch. Until then Epoch is zero and nothing may be programmed.
	Learned bool
	// Epoch is the only epoch whose messages may be accepted. It never decreases.
	Epoch fabric.Epoch
	// ProcessorLive reports whether Epoch.Holder() has won Epoch, still claims it
	// and is reachable. It can become true again within one epoch, when a process
	// that was cut off rejoins.
	ProcessorLive bool
	// ProcessorLiveElsewhere reports whether another reachable process has an
	// active processor, whether or not this process reaches that processor.
	ProcessorLiveElsewhere bool
	// HasCandidate is set while no processor is live, and a reachable one could be elected.
	HasCandidate bool
	// Reachable holds this process and every process that it exchanges
	// heartbeats with, or did until a handover (handover.go).
	Reachable fabric.MemberSet
	// ReachableByCards is the union of the Reachable sets of the reachable cards.
	// A card that is only in this set still runs and forwards.
	ReachableByCards fabric.MemberSet
	// CutOff is set on a card that reaches only a minority of the cards.
	CutOff bool
	// ConfigRevision is the latest revision that this process has accepted. It may not be committed yet.
	ConfigRevision uint64
}

// GetView returns the current view.
func (m *Machine) GetView() View {
	returning := m.getReturning()
	view := View{
		Reachable: m.getReachable() | returning, ReachableByCards: returning &^ processors,
		ConfigRevision: m.record.Version.Snapshot.Revision,
	}
	for index := range m.peers {
		view.ProcessorLiveElsewhere = view.ProcessorLiveElsewhere || m.peers[index].HasIncumbent
		if !fabric.Member(index).IsProcessor() {
			view.ReachableByCards |= m.peers[index].Reachable
		}
	}
	view.CutOff = !m.self.IsProcessor() && m.isCutOff(view.Reachable)
	if m.role != RoleLearning {
		view.Learned, view.Epoch, view.ProcessorLive = true, m.record.Epoch, m.hasIncumbent() || m.awaitsIncumbent()
		view.HasCandidate = !view.ProcessorLive && view.Reachable.Len() >= m.quorums.Majority && (m.isElectable(0) || m.isElectable(1))
	}
	return view
}

// isElectable reports whether processor is reachable and holds the config, and no card follows
// the other one. Its own state may be outdated, since a process that lacks CPU time repeats it.
func (m *Machine) isElectable(processor fabric.Member) bool {
	for index := fabric.ProcessorCount; index < len(m.peers); index++ {
		if card := &m.peers[index]; card.HasIncumbent && card.Epoch.Holder() != processor {
			return false
		}
	}
	return m.peers[processor].reachable && m.peers[processor].HoldsConfig
}

func (m *Machine) getReachable() fabric.MemberSet {
	reachable := fabric.MemberSet(0).With(m.self)
	for index := range m.peers {
		if m.peers[index].reachable {
			reachable = reachable.With(fabric.Member(index))
		}
	}
	return reachable
}

// isCutOff compares the cards that this card reaches with the cards in service:
// those that the active processor reaches, or all without an active processor.
// Exactly half of them suffices together with a processor.
func (m *Machine) isCutOff(reachable fabric.MemberSet) bool {
	inServiceCount := len(m.peers) - fabric.ProcessorCount
	if incumbent := m.getIncumbent(); incumbent != nil {
		inServiceCount = ((incumbent.Reachable | reachable) &^ processors).Len()
	}
	reachableCount := (reachable &^ processors).Len()
	if 2*reachableCount == inServiceCount {
		return reachable&processors == 0
	}
	return 2*reachableCount < inServiceCount
}
