package supervisor

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"nsfr/internal/chassis/configstore"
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
	// Latest is the last entry in the snapshot of Record, if a processor holds that.
	Latest configstore.Entry `json:"latest"`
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
	selection := historySelection{id: id, isNew: highest == consensus.Record{}}
	// Empty cards are a majority that would learn only from each other, if the processors were slow to connect.
	if reports[self].HistoryID != id {
		selection.knownRecord = highest
	}
	return selection, nil
}

// hasDiverged reports whether vote, that of the processor on self, would supersede the config on which both other
// machines agree without descending from it. That happens after the router has continued from older copies of its disks.
func (reports machineReports) hasDiverged(self fabric.Machine, vote redundancy.Vote, processDirectory string) bool {
	cards, other := reports[fabric.CardMachine], reports[1-self]
	for _, report := range []*machineReport{cards, other} {
		if report == nil || report.HistoryID != vote.HistoryID || report.Record.Version.Compare(vote.Version) >= 0 {
			return false
		}
	}
	committed := cards.Record.Version.Snapshot
	return other.Record.Version.Snapshot == committed &&
		redundancy.IsForkedFromEntry(vote.Version.Snapshot, committed, other.Latest, processDirectory)
}
