package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"nsfr/internal/chassis/fabric"
)

// The reasons for which a standby is not synchronized or a switchover is not hitless.
var (
	ErrNoActiveProcessor       = errors.New("no processor is active")
	ErrStandbyUnreachable      = errors.New("the standby is unreachable")
	ErrStandbyLearning         = errors.New("the standby is still learning the current epoch")
	ErrStandbyOutOfDescriptors = errors.New("the standby has reached its limit of open files")
	ErrStandbyDiskFailed       = errors.New("the standby cannot write to its disk")
	ErrStandbyBehind           = errors.New("the standby does not hold the current config yet")
	ErrStandbyDiskStalled      = errors.New("the standby's disk does not respond")
	ErrStandbyLacksCards       = errors.New("the standby does not reach every card that the active processor reaches")
	ErrActiveCopyDamaged       = errors.New("the active processor's copy of the config is damaged")
	ErrNoQuorum                = errors.New("too few processes could elect the standby")
)

const processors = fabric.MemberSet(1<<fabric.ProcessorCount - 1)

// CheckSwitchover returns nil if the standby could replace the active processor
// without loss, also after a crash, as far as this process knows.
func (m *Machine) CheckSwitchover() error {
	if err := m.CheckStandby(); err != nil {
		return err
	}
	active, _ := m.GetMemberState(m.record.Epoch.Holder())
	standby, _ := m.GetMemberState(1 - m.record.Epoch.Holder())
	switch missing := active.Reachable &^ standby.Reachable &^ processors; {
	case standby.DiskStalled:
		return ErrStandbyDiskStalled
	case missing != 0:
		return fmt.Errorf("%w: %v", ErrStandbyLacksCards, slices.Collect(missing.All()))
	case !active.HoldsConfig:
		return ErrActiveCopyDamaged
	}
	return m.checkElectorate(m.getAllMembers() &^ fabric.MemberSet(0).With(m.record.Epoch.Holder()))
}

// CheckSuccessor returns nil if the standby would win an election once the active
// processor has resigned. CheckSwitchover implies it.
func (m *Machine) CheckSuccessor() error {
	return cmp.Or(m.CheckStandby(), m.checkElectorate(m.getAllMembers()))
}

func (m *Machine) getAllMembers() fabric.MemberSet { return 1<<len(m.peers) - 1 }

// checkElectorate checks that a majority of all processes is in electorate and could vote for the standby.
func (m *Machine) checkElectorate(electorate fabric.MemberSet) error {
	standby, _ := m.GetMemberState(1 - m.record.Epoch.Holder())
	var unreachable, diskless []fabric.Member
	for member := range electorate.All() {
		switch state, isReachable := m.GetMemberState(member); {
		case !isReachable || !standby.Reachable.Contains(member) || state.Role == RoleLearning:
			unreachable = append(unreachable, member)
		case !hasWorkingDisk(state):
			diskless = append(diskless, member)
		}
	}
	count := electorate.Len() - len(unreachable) - len(diskless)
	if count >= m.quorums.Majority {
		return nil
	}
	err := fmt.Errorf("%w: %d of the %d needed", ErrNoQuorum, count, m.quorums.Majority)
	if unreachable != nil {
		err = fmt.Errorf("%w; unreachable or starting: %v", err, unreachable)
	}
	if diskless != nil {
		err = fmt.Errorf("%w; unable to write a vote: %v", err, diskless)
	}
	return err
}

func hasWorkingDisk(state State) bool { return !state.DiskFailed && !state.DiskStalled }

// CheckDisks returns nil if a majority could store a vote.
func (m *Machine) CheckDisks() error {
	if !m.hasMajority(firstRound, hasWorkingDisk) {
		return fmt.Errorf("fewer than %d processes are reachable and able to vote", m.quorums.Majority)
	}
	return nil
}

// CheckStandby returns nil if the standby is synchronized, as far as this
// process knows, and otherwise the reason.
func (m *Machine) CheckStandby() error {
	active, _ := m.GetMemberState(m.record.Epoch.Holder())
	standbyMember := 1 - m.record.Epoch.Holder()
	standby, _ := m.GetMemberState(standbyMember)
	current := m.record.Version.Snapshot
	switch {
	case !m.hasIncumbent():
		return m.explainNoActiveProcessor()
	case !active.Reachable.Contains(standbyMember):
		return ErrStandbyUnreachable
	case standby.Role == RoleLearning || standby.Epoch != m.record.Epoch:
		return ErrStandbyLearning
	case standby.OutOfDescriptors:
		return ErrStandbyOutOfDescriptors
	case standby.DiskFailed:
		return ErrStandbyDiskFailed
	case standby.HoldsConfig && standby.Version.Snapshot == current, standby.Staged == current && !standby.StageFailed:
		return nil
	}
	return ErrStandbyBehind
}

// explainNoActiveProcessor adds to ErrNoActiveProcessor what prevents an election.
func (m *Machine) explainNoActiveProcessor() error {
	first, _ := m.GetMemberState(0)
	second, _ := m.GetMemberState(1)
	switch {
	case m.role == RoleLearning:
		return fmt.Errorf("%w: %s is still learning the current epoch, and reaches %d of %d processes",
			ErrNoActiveProcessor, m.self, m.getReachable().Len(), len(m.peers))
	case !first.HoldsConfig && !second.HoldsConfig:
		return fmt.Errorf("%w: no reachable processor holds the committed config, revision %d",
			ErrNoActiveProcessor, m.getCurrentSnapshot().Revision)
	case m.CheckDisks() != nil:
		return fmt.Errorf("%w: %w", ErrNoActiveProcessor, m.CheckDisks())
	}
	return ErrNoActiveProcessor
}

func countServableCards(processor State) int {
	if processor.OutOfDescriptors {
		return 0
	}
	return (processor.Reachable &^ processors).Len()
}

func (m *Machine) canServeMostCards(processor State) bool {
	return 2*countServableCards(processor) > len(m.peers)-fabric.ProcessorCount
}

// CheckCapability returns nil if this processor could serve most of the cards.
func (m *Machine) CheckCapability() error {
	switch state := (State{Health: m.health, Reachable: m.getReachable()}); {
	case m.canServeMostCards(state):
		return nil
	case state.OutOfDescriptors:
		return errors.New("it has reached its limit of open files")
	default:
		return fmt.Errorf("it reaches only %d of %d cards", countServableCards(state), len(m.peers)-fabric.ProcessorCount)
	}
}

func (m *Machine) getCapableProcessors(own *State) (capable fabric.MemberSet) {
	for member := range processors.All() {
		state := &m.peers[member].State
		if member == m.self {
			state = own
		}
		if state.Role != RoleLearning && state.HoldsConfig && m.canServeMostCards(*state) {
			capable = capable.With(member)
		}
	}
	return capable
}

// isOnlyOtherProcessorCapable reports whether this processor cannot serve most of
// the cards, and a majority could elect the other one, which can. It goes by the
// reports of the cards, since the two processors may not reach each other.
func (m *Machine) isOnlyOtherProcessorCapable() bool {
	return m.CheckCapability() != nil && m.isOtherProcessorCapable()
}

func (m *Machine) isOtherProcessorCapable() bool {
	count := m.countVoters(firstRound, func(state State) bool { return state.Capable.Contains(1-m.self) && hasWorkingDisk(state) })
	if !m.getOtherProcessor().reachable {
		count++
	}
	return count >= m.quorums.Majority
}
