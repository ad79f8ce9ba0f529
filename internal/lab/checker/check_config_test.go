package checker

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/anishathalye/porcupine"

	"nsfr/internal/lab/record"
)

type registerState struct {
	revision uint64
	value    string
}

// registerModel is a register whose revision grows with each commit. It may skip
// revisions, because commits by other clients need not be recorded.
var registerModel = porcupine.Model{
	Init: func() any { return registerState{1, "initial"} },
	Step: func(state, input, _ any) (bool, any) {
		operation := input.(record.ConfigOperation)
		next := registerState{operation.Revision, operation.Value}
		if operation.RequestID == "" {
			return state == next, state
		}
		return next.revision > state.(registerState).revision, next
	},
}

// drawHistory runs operations in sequence, and then moves their intervals at random.
func drawHistory(random *rand.Rand) (operations []record.ConfigOperation) {
	state := registerState{1, "initial"}
	for index := range 8 {
		start := record.Time(100 + 10*index + random.IntN(60))
		operation := record.ConfigOperation{Start: start, End: start + record.Time(random.IntN(30)), Outcome: record.Acknowledged}
		if random.IntN(2) == 0 {
			operation.RequestID = fmt.Sprint(index)
			state = registerState{state.revision + 1, operation.RequestID}
		}
		operation.Revision, operation.Value = state.revision, state.value
		operations = append(operations, operation)
	}
	return operations
}

func countViolations(operations []record.ConfigOperation, faults ...record.Fault) int {
	history := newConfigHistory(operations, &verdictCounter{})
	history.checkValues()
	history.checkOrder()
	for _, fault := range faults {
		history.checkFault(fault)
	}
	return history.violations.violationCount
}

func TestRevisionCheckAgreesWithLinearizabilitySearch(t *testing.T) {
	random, counts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 3000 {
		operations := drawHistory(random)
		var history []porcupine.Operation
		for _, operation := range operations {
			history = append(history, porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: int64(operation.End)})
		}
		isLinearizable := porcupine.CheckOperations(registerModel, history)
		if counts[isLinearizable]++; isLinearizable != (countViolations(operations) == 0) {
			t.Fatalf("history %+v is linearizable: %t, and the revision check disagrees", operations, isLinearizable)
		}
	}
	if counts[true] < 500 || counts[false] < 500 {
		t.Errorf("history counts by result are %v, expected at least 500 of each", counts)
	}
}

func TestRetriesAndRefusals(t *testing.T) {
	newOperation := func(second float64, requestID, value string, outcome record.Outcome, revision uint64) record.ConfigOperation {
		return record.ConfigOperation{RequestID: requestID, Value: value, Start: getTime(second), End: getTime(second + 0.5), Outcome: outcome, Revision: revision}
	}
	unknown, read := newOperation(1, "a", "a", record.Unknown, 0), newOperation(2, "", "a", record.Acknowledged, 2)
	later := newOperation(3, "b", "b", record.Acknowledged, 3)
	for name, test := range map[string]struct {
		operations []record.ConfigOperation
		isValid    bool
	}{
		"retry reports the old revision": {[]record.ConfigOperation{unknown, read, later, newOperation(4, "a", "a", record.Acknowledged, 2)}, true},
		"retry is applied again":         {[]record.ConfigOperation{unknown, read, later, newOperation(4, "a", "a", record.Acknowledged, 4)}, false},
		"refused commit is read":         {[]record.ConfigOperation{newOperation(1, "a", "a", record.Refused, 0), read}, false},
		"revision is reused":             {[]record.ConfigOperation{later, newOperation(4, "c", "c", record.Acknowledged, 3)}, false},
		"commit without a standby":       {[]record.ConfigOperation{newOperation(11, "a", "a", record.Acknowledged, 2)}, false},
	} {
		count := countViolations(test.operations, record.Fault{Kind: record.StandbyOutage, Start: getTime(10)})
		if (count == 0) != test.isValid {
			t.Errorf("%s: %d violations, expected a valid history: %t", name, count, test.isValid)
		}
	}
}
