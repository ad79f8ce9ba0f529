package supervisor

import (
	"slices"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
)

// The highest version wins an election, which is right only among the votes of one timeline. After a router has
// continued from older copies of its disks, the abandoned ones have its history ID and may have higher versions.
// This file decides whether a process may start with the vote on its disk, on one machine as on three. It does no I/O.
//
// The decision rests on three facts:
//   - An acknowledged version is on both processors' disks and on a majority of all.
//   - A version is published only after a majority has stored its epoch, and both processors its snapshot.
//   - A version on a majority of the disks is committed, so every later one descends from it.

// verdict is the result of diskSurvey.judgeVote.
type verdict uint8

const (
	// verdictValid is final: no further answer can change it.
	verdictValid verdict = iota
	// verdictUnrefuted counts as valid if the remaining disks do not answer.
	verdictUnrefuted
	// verdictDisputed means that the vote could replace an acknowledged version, and only the remaining disks can tell.
	verdictDisputed
	// verdictDiverged means that the vote would supersede the router's version, although this timeline never acknowledged it.
	verdictDiverged
)

// diskSurvey is what a supervisor has read so far from the disks of the whole router.
type diskSurvey struct {
	chassis config.Chassis
	// votes has each disk that has answered. Its value is zero unless it has a vote of the router's history.
	votes    map[fabric.Member]redundancy.StoredVote
	lineages map[configstore.SnapshotID]redundancy.Lineage
}

func newDiskSurvey(chassis config.Chassis) diskSurvey {
	return diskSurvey{chassis, map[fabric.Member]redundancy.StoredVote{}, map[configstore.SnapshotID]redundancy.Lineage{}}
}

func (s diskSurvey) addVote(member fabric.Member, stored redundancy.StoredVote) {
	if s.votes[member] = stored; len(stored.Lineage) > 0 {
		s.lineages[stored.Vote.Version.Snapshot] = stored.Lineage
	}
}

func (s diskSurvey) getQuorums() consensus.Quorums {
	return consensus.GetQuorums(fabric.ProcessorCount + s.chassis.CardCount)
}

// isMajority reports whether disks outvote the others. Of three machines one may be bad, however many disks it has.
// Every candidate is a processor, so no election can then drop a version that both have stored.
func (s diskSurvey) isMajority(disks fabric.MemberSet) bool {
	isDiskMajority := disks.Len() >= s.getQuorums().Majority
	if !s.chassis.HasMachines() {
		return isDiskMajority
	}
	return disks.Contains(0) && disks.Contains(1) || (disks.Contains(0) || disks.Contains(1)) && isDiskMajority
}

// holdsEveryAcknowledgedVersion reports whether one of disks does, despite the tolerated bad disks.
// With isReplaced, another disk is known to be one of those.
func (s diskSurvey) holdsEveryAcknowledgedVersion(disks fabric.MemberSet, isReplaced bool) bool {
	switch {
	case s.chassis.HasMachines() && (isReplaced || disks.Contains(0) && disks.Contains(1)):
		return s.isMajority(disks)
	case s.chassis.HasMachines():
		return s.isMajority(disks) && disks.Len()-1 >= s.getQuorums().Learning // The cards must hold it without the processor.
	case isReplaced:
		return disks.Len() >= s.getQuorums().Boot-1
	}
	return disks.Len() >= s.getQuorums().Boot
}

// mayHoldAcknowledgedVersion reports whether a version can have been acknowledged that only disks hold now, if that of member is bad.
func (s diskSurvey) mayHoldAcknowledgedVersion(disks fabric.MemberSet, member fabric.Member) bool {
	quorums := s.getQuorums()
	if !s.chassis.HasMachines() {
		return disks.Len()+quorums.Boot-quorums.Learning >= quorums.Majority
	}
	for _, local := range listLocalMembers(s.chassis, member.GetMachine()) {
		disks = disks.With(local)
	}
	return disks.Contains(0) && disks.Contains(1) && disks.Len() >= quorums.Majority
}

// voteComparison divides the disks by their relation to one vote.
type voteComparison struct {
	// pending have not answered. holding have its version or a higher one, and lackingVersion have neither.
	pending, holding, lackingVersion, lackingEpoch fabric.MemberSet
	// conflicting are those of lackingVersion whose snapshot is not an ancestor of the vote's, or that are in storedLater.
	// Those have stored another snapshot after the vote was stored, so the router has continued without it.
	conflicting, storedLater fabric.MemberSet
	// interrupted are those of conflicting that look like a processor which has failed in a commit, before the vote's election.
	interrupted fabric.MemberSet
	hasSnapshot bool
}

func (s diskSurvey) compareVote(member fabric.Member) voteComparison {
	own := s.votes[member]
	version := own.Vote.Version
	// Revision 1 is published without the standby.
	result := voteComparison{holding: fabric.MemberSet(0).With(member), hasSnapshot: version.Snapshot.Revision == 1}
	for other := range fabric.CardMember(s.chassis.CardCount) {
		stored, hasAnswered := s.votes[other]
		if !hasAnswered {
			result.pending = result.pending.With(other)
		}
		if other == member || stored.Vote.IsZero() {
			continue
		}
		result.hasSnapshot = result.hasSnapshot || slices.Contains(stored.Snapshots, version.Snapshot)
		if stored.Vote.Epoch.Compare(version.Epoch) < 0 {
			result.lackingEpoch = result.lackingEpoch.With(other)
		}
		if stored.Vote.Version == version || stored.Vote.Version.Compare(version) > 0 {
			result.holding = result.holding.With(other)
			continue
		}
		result.lackingVersion = result.lackingVersion.With(other)
		switch snapshot := stored.Vote.Version.Snapshot; {
		case snapshot == version.Snapshot:
			result.hasSnapshot = true
		case own.WasStoredBefore(stored):
			result.conflicting, result.storedLater = result.conflicting.With(other), result.storedLater.With(other)
		case redundancy.IsForked(version.Snapshot, snapshot, s.lineages):
			result.conflicting = result.conflicting.With(other)
			isSuccessor := snapshot.Revision == version.Snapshot.Revision+1 && slices.Contains(stored.Snapshots, version.Snapshot)
			if isSuccessor && stored.StoreTime != 0 && stored.StoreTime < own.StoreTime {
				result.interrupted = result.interrupted.With(other)
			}
		}
	}
	return result
}

// isOutvoted reports whether a vote loses its conflict. Clocks decide only if all disks have answered and their counts cannot.
func (s diskSurvey) isOutvoted(comparison voteComparison, member fabric.Member, isReplaced bool) bool {
	bySnapshot := map[configstore.SnapshotID]fabric.MemberSet{}
	for other := range comparison.conflicting.All() {
		id := s.votes[other].Vote.Version.Snapshot
		if bySnapshot[id] = bySnapshot[id].With(other); s.isMajority(bySnapshot[id]) {
			return true
		}
	}
	return s.holdsEveryAcknowledgedVersion(comparison.lackingVersion, isReplaced) ||
		comparison.pending == 0 && s.mayHoldAcknowledgedVersion(comparison.storedLater, member)
}

// isUnpublished reports whether the disks lack what must precede the publication of a vote, if the disks of allies do too.
// Without isReplaced, two machines that lack it may as well be old, and then the vote is the last copy of a commit.
func (s diskSurvey) isUnpublished(comparison voteComparison, allies fabric.MemberSet, isReplaced bool) bool {
	if s.chassis.HasMachines() && !isReplaced {
		return false
	}
	return s.holdsEveryAcknowledgedVersion(comparison.lackingEpoch|allies, isReplaced) ||
		!comparison.hasSnapshot && s.holdsEveryAcknowledgedVersion(comparison.lackingVersion|allies, isReplaced)
}

// judgeVote compares the vote of member with the other disks. isReplaced is set if its process has exited with another vote.
func (s diskSurvey) judgeVote(member fabric.Member, isReplaced bool) verdict {
	if s.votes[member].Vote.Version.Snapshot.IsZero() {
		return verdictValid
	}
	comparison := s.compareVote(member)
	mayReplaceCommit := func(disks fabric.MemberSet) bool {
		return !s.isMajority(comparison.holding) && s.mayHoldAcknowledgedVersion(disks, member)
	}
	switch {
	case s.isUnpublished(comparison, 0, isReplaced),
		mayReplaceCommit(comparison.conflicting) && s.isOutvoted(comparison, member, isReplaced):
		return verdictDiverged
	case comparison.pending != 0 && mayReplaceCommit(comparison.conflicting&^comparison.interrupted|comparison.pending):
		return verdictDisputed
	case comparison.pending != 0 && mayReplaceCommit(comparison.conflicting|comparison.pending),
		s.isUnpublished(comparison, comparison.pending, isReplaced):
		return verdictUnrefuted
	}
	return verdictValid
}
