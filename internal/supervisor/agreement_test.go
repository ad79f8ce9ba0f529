package supervisor

import (
	"testing"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
)

// TestMachinesChooseOnlyTheRoutersHistory tries every combination of absent, empty, intact and foreign machines.
func TestMachinesChooseOnlyTheRoutersHistory(t *testing.T) {
	const absent, empty, intact, foreign, stateCount = 0, 1, 2, 3, 4
	own, record := redundancy.HistoryID{1}, consensus.Record{Epoch: fabric.Epoch{Counter: 7}}
	reportByState := [stateCount]*machineReport{
		empty: {}, intact: {HistoryID: own, Record: record},
		foreign: {HistoryID: redundancy.HistoryID{2}, Record: consensus.Record{Epoch: fabric.Epoch{Counter: 9}}},
	}
	for combination := range stateCount * stateCount * stateCount {
		states := [...]int{combination % stateCount, combination / stateCount % stateCount, combination / stateCount / stateCount}
		var reports machineReports
		var counts [stateCount]int
		for machine, state := range states {
			reports[machine] = reportByState[state]
			counts[state]++
		}
		for self := range fabric.MachineCount {
			if states[self] == absent || counts[foreign] > 0 && counts[intact] == 0 && counts[absent] == 0 || counts[foreign] > 1 {
				continue // In the last two cases, the foreign history is the router's.
			}
			selection, err := reports.chooseHistory(self)
			var isRight bool
			switch {
			case counts[intact] >= 2, counts[intact] == 1 && counts[empty] == 2:
				knowsRecord := states[self] == intact || selection.knownRecord == record
				isRight = err == nil && selection.id == own && !selection.isNew && knowsRecord
			case counts[empty] == 3 && self == fabric.CardMachine:
				isRight = err == nil && selection.isNew && !selection.id.IsZero()
			default:
				isRight = err != nil
			}
			if !isRight {
				t.Errorf("%s chose %+v with the error %v, when the machines had the states %v", self, selection, err, states)
			}
		}
	}
}

func TestMachinesWaitForOneThatRunsAnotherHistory(t *testing.T) {
	stored := &machineReport{HistoryID: redundancy.HistoryID{1}}
	reports := machineReports{stored, {HistoryID: redundancy.HistoryID{2}, IsRunning: true}, stored}
	if selection, err := reports.chooseHistory(0); err == nil {
		t.Errorf("processor-0 chose %+v", selection)
	}
}
