package supervisor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
)

// This file reads the disks on which diverged_vote.go decides.

const (
	// respawnSurveyTimeout is how long other disks and machines can delay a process whose vote has not changed since its exit.
	respawnSurveyTimeout = time.Second
	// slowDiskTimeout is how long a minority of a machine's disks can delay its report.
	slowDiskTimeout = 500 * time.Millisecond
)

var errVoteDisputed = errors.New("its stored vote may belong to an abandoned config history, and too few other disks answer to decide that")

// diskAnswers is a part of the votes of a diskSurvey.
type diskAnswers map[fabric.Member]redundancy.StoredVote

func (s diskSurvey) addAnswers(answers diskAnswers) {
	for member, stored := range answers {
		s.addVote(member, stored)
	}
}

// listLocalMembers returns the processes that the supervisor on machine runs.
func listLocalMembers(chassis config.Chassis, machine fabric.Machine) (members []fabric.Member) {
	for member := range fabric.CardMember(chassis.CardCount) {
		if isLocal(chassis, machine, member) {
			members = append(members, member)
		}
	}
	return members
}

// readLocalVotes sends the vote of each of members whose disk responds before ctx ends. answers must have room for all.
func readLocalVotes(
	ctx context.Context, routerDirectory string, members []fabric.Member, history redundancy.ConfigHistory, answers chan<- diskAnswers,
) {
	readRespondingDisks(ctx, routerDirectory, members, func(member fabric.Member) {
		stored := redundancy.ReadStoredVote(GetProcessDirectory(routerDirectory, member))
		if !history.Includes(stored.Vote) {
			stored = redundancy.StoredVote{}
		}
		answers <- diskAnswers{member: stored}
	})
}

// readVotes adds this machine's disks to report.
func (p *peers) readVotes(report *machineReport) {
	ctx, cancel := context.WithTimeout(context.Background(), inspectionTimeout)
	defer cancel()
	members := listLocalMembers(p.chassis, p.self)
	answers := make(chan diskAnswers, len(members))
	readLocalVotes(ctx, p.options.StateDirectory, members, redundancy.ConfigHistory{ID: report.HistoryID}, answers)
	report.Votes = diskAnswers{}
	for len(report.Votes) < len(members) && ctx.Err() == nil {
		select {
		case answer := <-answers:
			for member, stored := range answer {
				report.Votes[member], report.Record = stored, report.Record.Merge(stored.Vote.Record)
			}
			if len(report.Votes) == len(members)/2+1 {
				time.AfterFunc(slowDiskTimeout, cancel)
			}
		case <-ctx.Done():
		}
	}
	for _, member := range members {
		if _, hasAnswered := report.Votes[member]; !hasAnswered {
			report.Unread = report.Unread.With(member)
		}
	}
}

// surveyDisks starts to read every disk of the router but c's, and returns how many answers it sends at most.
func (c *child) surveyDisks(ctx context.Context, selection historySelection, answers chan<- diskAnswers) (answerCount int) {
	members, peers := listLocalMembers(c.files.Chassis, c.member.GetMachine()), c.history.peers
	members = slices.DeleteFunc(members, func(member fabric.Member) bool { return member == c.member })
	history := redundancy.ConfigHistory{ID: selection.id, IncludesUnnamedVote: selection.isMigrating}
	readLocalVotes(ctx, c.options.StateDirectory, members, history, answers)
	if peers == nil {
		return len(members)
	}
	for _, machine := range peers.listOtherMachines() {
		go func() {
			report, _ := peers.fetchReport(ctx, machine) // Its disks stay pending.
			answers <- report.getAnswers(machine, selection.id)
		}()
	}
	return len(members) + len(peers.listOtherMachines())
}

// hasDiverged reports whether the process must start without the vote on its disk. It fails if the process must wait.
// It returns as soon as the vote is valid, so a hung disk or an absent machine delays no ordinary start.
func (c *child) hasDiverged(ctx context.Context, selection historySelection) (bool, error) {
	own, survey := redundancy.ReadStoredVote(c.directory), newDiskSurvey(c.files.Chassis)
	survey.addVote(c.member, own)
	isKnown := c.voteAtExit != nil && *c.voteAtExit == own.Vote && own.Vote != c.divergedVote
	isReplaced, timeout := c.voteAtExit != nil && !isKnown, inspectionTimeout
	if isKnown {
		timeout = respawnSurveyTimeout
	}
	result := survey.judgeVote(c.member, isReplaced)
	if result == verdictValid {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers := make(chan diskAnswers, fabric.ProcessorCount+c.files.Chassis.CardCount)
	for count := c.surveyDisks(ctx, selection, answers); count > 0 && result != verdictValid && ctx.Err() == nil; count-- {
		select {
		case answer := <-answers:
			survey.addAnswers(answer)
			result = survey.judgeVote(c.member, isReplaced)
		case <-ctx.Done():
		}
	}
	if result == verdictDisputed && !isKnown {
		comparison := survey.compareVote(c.member)
		return false, fmt.Errorf("%w: revision %d conflicts with %v, and %v do not answer", errVoteDisputed,
			own.Vote.Version.Snapshot.Revision, slices.Collect(comparison.conflicting.All()), slices.Collect(comparison.pending.All()))
	}
	if result == verdictDiverged {
		c.divergedVote = own.Vote
	}
	return result == verdictDiverged, nil
}
