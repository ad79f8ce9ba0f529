package supervisor

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
)

// This file decides, from the reports of the three machines, which config history a router with config.Machines
// runs. A machine fails as a whole, so it counts once, however many disks it has (journal/separate-machines.md).

// machineReport is what a supervisor tells the others about its disks.
type machineReport struct {
	Chassis config.Chassis `json:"chassis"`
	// HistoryID is the history of its processes if IsRunning is set, and otherwise that of its disks, or zero.
	HistoryID redundancy.HistoryID `json:"history_id"`
	IsRunning bool                 `json:"is_running"`
	// Record is the highest among its votes of that history.
	Record consensus.Record `json:"record"`
	// Votes has its disks, except for those in Unread, which have not responded.
	Votes  diskAnswers      `json:"votes"`
	Unread fabric.MemberSet `json:"unread"`
}

// getAnswers returns the votes of history id on machine, which has sent r. It returns none if r is nil.
func (r *machineReport) getAnswers(machine fabric.Machine, id redundancy.HistoryID) diskAnswers {
	if r == nil {
		return nil
	}
	answers := diskAnswers{}
	for _, member := range listLocalMembers(r.Chassis, machine) {
		switch {
		case r.HistoryID != id:
			answers[member] = redundancy.StoredVote{}
		case !r.Unread.Contains(member):
			answers[member] = r.Votes[member]
		}
	}
	return answers
}

// machineReports has nil for a machine that does not answer.
type machineReports [fabric.MachineCount]*machineReport

// chooseHistory returns the history that the supervisor on self runs, or the reason why it must wait.
//
// That is the history of two machines. Otherwise all three must answer, since an absent one may hold the only copy
// of the config, and at most one may have a history. If none has, the cards' machine begins one.
func (reports machineReports) chooseHistory(self fabric.Machine) (historySelection, error) {
	counts := map[redundancy.HistoryID]int{}
	for _, report := range reports {
		if report != nil && !report.HistoryID.IsZero() {
			counts[report.HistoryID]++
		}
	}
	var id redundancy.HistoryID
	if len(counts) > 0 {
		id = slices.MaxFunc(slices.Collect(maps.Keys(counts)), func(a, b redundancy.HistoryID) int { return counts[a] - counts[b] })
	}
	switch {
	case counts[id] > int(fabric.MachineCount)/2:
	case slices.Contains(reports[:], nil):
		return historySelection{}, errors.New("no two machines that answer hold the same config history, so all three must answer")
	case len(counts) > 1:
		return historySelection{}, errors.New("the machines hold different config histories: empty the state directory of the wrong one")
	case id.IsZero() && self != fabric.CardMachine:
		return historySelection{}, errors.New("the cards' machine has yet to begin the config history")
	case id.IsZero():
		rand.Read(id[:])
	}
	var highest consensus.Record
	for machine, report := range reports {
		switch {
		case report == nil:
		case report.HistoryID == id:
			highest = highest.Merge(report.Record)
		case report.IsRunning:
			return historySelection{}, fmt.Errorf("machine %s runs another config history: restart nsfr there", fabric.Machine(machine))
		}
	}
	return historySelection{id: id, isNew: highest == consensus.Record{}, knownRecord: reports.mergeValidRecords(self, id)}, nil
}

// mergeValidRecords returns the highest record of history id on the other machines whose votes are all valid.
// Old or empty cards are a majority that would learn only from each other, if the processors were slow to connect.
func (reports machineReports) mergeValidRecords(self fabric.Machine, id redundancy.HistoryID) (highest consensus.Record) {
	survey := newDiskSurvey(reports[self].Chassis)
	for machine, report := range reports {
		survey.addAnswers(report.getAnswers(fabric.Machine(machine), id))
	}
	isInvalid := func(member fabric.Member) bool { return survey.judgeVote(member, false) != verdictValid }
	for machine := range fabric.MachineCount {
		report, members := reports[machine], listLocalMembers(survey.chassis, machine)
		if machine != self && report != nil && report.HistoryID == id && !slices.ContainsFunc(members, isInvalid) {
			highest = highest.Merge(report.Record)
		}
	}
	return highest
}

// findAwaitedMachine returns the absent machine, if the router boots without it. It has the last commit if both others are old.
// A machine that runs has already waited for it.
func (reports machineReports) findAwaitedMachine() (machine fabric.Machine, isAwaited bool) {
	index := slices.Index(reports[:], nil)
	isRunning := func(report *machineReport) bool { return report != nil && report.IsRunning }
	return fabric.Machine(index), index >= 0 && !slices.ContainsFunc(reports[:], isRunning)
}
