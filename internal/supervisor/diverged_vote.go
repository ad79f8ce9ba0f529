package supervisor

import (
	"context"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
)

// voteComparison relates the disk of another process to a vote. It is zero for a
// disk that has no readable vote of the same history.
type voteComparison struct {
	// lacksVersion is set if the disk has neither the vote's version nor a higher one.
	lacksVersion            bool
	lacksEpoch, hasSnapshot bool
	version                 consensus.Version
	// isForked is set if the vote's snapshot is known not to descend from that of version.
	isForked bool
}

func (c *child) compareVote(vote redundancy.Vote, writeTime time.Time, selection historySelection, member fabric.Member) voteComparison {
	getDirectory := func(member fabric.Member) string { return GetProcessDirectory(c.options.StateDirectory, member) }
	directory := getDirectory(member)
	other, err := redundancy.ReadVote(directory)
	history := redundancy.ConfigHistory{ID: selection.id, IncludesUnnamedVote: selection.isMigrating}
	if err != nil || other.IsZero() || !history.Includes(other) {
		return voteComparison{}
	}
	snapshot := vote.Version.Snapshot
	lacksVersion := other.Version != vote.Version && other.Version.Compare(vote.Version) <= 0
	return voteComparison{
		lacksVersion: lacksVersion,
		version:      other.Version,
		isForked:     lacksVersion && redundancy.IsForked(snapshot, other.Version.Snapshot, writeTime, getDirectory(fabric.ProcessorMember(0)), getDirectory(fabric.ProcessorMember(1))),
		lacksEpoch:   other.Epoch.Compare(vote.Version.Epoch) < 0,
		// Revision 1 is published without the standby. An equal vote may be from the same fork.
		hasSnapshot: snapshot.Revision == 1 || lacksVersion && other.Version.Snapshot == snapshot || redundancy.HasSnapshot(directory, snapshot),
	}
}

// hasDiverged reports whether vote has the history's ID and would supersede the other
// disks' version, although their router never published it. That happens after a router
// has continued from older copies of its disks, and among votes of format version 1.
//
// A version is published only after a majority has stored its epoch, and both processors
// its snapshot. An acknowledged one is on a disk of every boot quorum, despite the
// tolerated bad disks, so excluding a vote that a boot quorum lacks loses none. A version
// on a majority of the disks is committed, so every later one descends from it.
func (c *child) hasDiverged(vote redundancy.Vote, selection historySelection) bool {
	if peers := c.history.peers; peers != nil && c.member.IsProcessor() {
		return (c.voteAtExit == nil || *c.voteAtExit != vote) && peers.hasDiverged(vote, c.directory)
	}
	memberCount := fabric.ProcessorCount + c.files.Chassis.CardCount
	requiredCount := consensus.GetQuorums(memberCount).Boot
	if c.voteAtExit != nil && *c.voteAtExit != vote {
		requiredCount-- // This disk was replaced, so it is one of the tolerated ones.
	}
	comparisons := make(chan voteComparison, memberCount)
	ctx, cancel := context.WithTimeout(context.Background(), inspectionTimeout)
	defer cancel()
	writeTime := redundancy.GetVoteWriteTime(c.directory)
	readRespondingDisks(ctx, c.options.StateDirectory, c.listOtherMembers(), func(member fabric.Member) {
		comparisons <- c.compareVote(vote, writeTime, selection, member)
	})
	lacksEpochCount, lacksVersionCount, hasSnapshot := 0, 0, false
	majority := consensus.GetQuorums(memberCount).Majority
	diskCounts, isForked := map[consensus.Version]int{}, map[consensus.Version]bool{}
	mayHaveDiverged := func(pendingCount int) bool {
		for version, diskCount := range diskCounts {
			if diskCount+pendingCount >= majority && (isForked[version] || pendingCount > 0) {
				return true
			}
		}
		return pendingCount >= majority || lacksEpochCount+pendingCount >= requiredCount || !hasSnapshot && lacksVersionCount+pendingCount >= requiredCount
	}
	// The loop ends as soon as the result is false, so a hung disk delays no ordinary start.
	for pendingCount := memberCount - 1; pendingCount > 0 && mayHaveDiverged(pendingCount); pendingCount-- {
		select {
		case comparison := <-comparisons:
			hasSnapshot = hasSnapshot || comparison.hasSnapshot
			if comparison.lacksEpoch {
				lacksEpochCount++
			}
			if comparison.lacksVersion {
				lacksVersionCount++
				diskCounts[comparison.version]++
				isForked[comparison.version] = isForked[comparison.version] || comparison.isForked
			}
		case <-ctx.Done():
			return mayHaveDiverged(0)
		}
	}
	return mayHaveDiverged(0)
}
