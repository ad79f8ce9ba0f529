package recovery

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"nsfr/internal/wire/route"
)

const gracePeriod = 120 * time.Second

var crashTime = time.Unix(1000, 0)

type sources = []route.SourceID

// fixture drives a machine whose neighbors have their index as source.
type fixture struct {
	t         *testing.T
	machine   *Machine
	neighbors []Observation
}

func newFixture(t *testing.T, neighborCount int) *fixture {
	f := &fixture{t: t}
	var pending []Pending
	for source := range route.SourceID(neighborCount) {
		pending = append(pending, Pending{Source: source, Deadline: crashTime.Add(gracePeriod)})
		f.neighbors = append(f.neighbors, Observation{Source: source, Established: true, SendsEndOfRIB: true, UnresolvedCount: 100})
	}
	f.machine = NewMachine(crashTime, gracePeriod, pending)
	return f
}

func (f *fixture) assertStep(second int, expected Actions) {
	f.t.Helper()
	actual := f.machine.Step(crashTime.Add(time.Duration(second)*time.Second), f.neighbors)
	if !reflect.DeepEqual(actual, expected) {
		f.t.Fatalf("actions at %d s are %+v, expected %+v", second, actual, expected)
	}
}

func TestEndOfRIBFollowsSelectionOfResentRoutes(t *testing.T) {
	f := newFixture(t, 2)
	f.neighbors[0].Finished = true
	f.assertStep(1, Actions{HoldWithdrawals: true})
	f.neighbors[0].UnresolvedCount = 0
	f.assertStep(2, Actions{HoldWithdrawals: true, EndOfRIB: sources{1}})
}

func TestFastNeighborDoesNotEndRecovery(t *testing.T) {
	f := newFixture(t, 2)
	f.neighbors[0].Finished, f.neighbors[0].UnresolvedCount = true, 0
	f.neighbors[1].Established = false
	f.assertStep(1, Actions{HoldWithdrawals: true})
	f.neighbors[1].Established = true
	f.assertStep(2, Actions{HoldWithdrawals: true, EndOfRIB: sources{1}})
	f.neighbors[1].Finished = true
	f.assertStep(3, Actions{SelectAll: true, Complete: true, EndOfRIB: sources{0, 1}})
	f.assertStep(4, Actions{Complete: true, EndOfRIB: sources{0, 1}})
}

func TestMissingMarkerEndsByDeadline(t *testing.T) {
	f := newFixture(t, 2)
	f.neighbors[0].Finished = true
	f.neighbors[1].Established = false
	f.assertStep(9, Actions{HoldWithdrawals: true})
	f.assertStep(10, Actions{})
	f.assertStep(110, Actions{SelectAll: true, ReplaceUnresolved: sources{1}})
	f.assertStep(119, Actions{})
	f.assertStep(120, Actions{Expired: sources{1}})
	f.neighbors[1].Finished = true
	f.assertStep(120, Actions{Complete: true, EndOfRIB: sources{0}})
}

func TestLateTakeoverLeavesHalfOfItsTimeToTheTables(t *testing.T) {
	f := newFixture(t, 2)
	f.machine = NewMachine(crashTime.Add(114*time.Second), gracePeriod, f.machine.GetPending())
	f.assertStep(114, Actions{HoldWithdrawals: true})
	f.assertStep(116, Actions{HoldWithdrawals: true})
	f.assertStep(117, Actions{SelectAll: true, ReplaceUnresolved: sources{0, 1}})
}

func TestEndOfRIBFollowsEarlySelectionThatResolvesEverything(t *testing.T) {
	f := newFixture(t, 2)
	f.neighbors[0].Finished = true
	f.neighbors[1].Established = false
	f.assertStep(110, Actions{SelectAll: true, ReplaceUnresolved: sources{1}})
	f.neighbors[1].UnresolvedCount = 0
	f.assertStep(111, Actions{EndOfRIB: sources{0}})
}

func TestRestartingNeighborGetsEndOfRIBOnceOthersAreResolved(t *testing.T) {
	f := newFixture(t, 2)
	f.neighbors[0].Restarting = true
	f.assertStep(1, Actions{HoldWithdrawals: true})
	f.neighbors[1].UnresolvedCount = 0
	f.assertStep(2, Actions{HoldWithdrawals: true, EndOfRIB: sources{0}})
}

func TestChurnDoesNotExtendIdleTimeout(t *testing.T) {
	f := newFixture(t, 1)
	f.neighbors[0].SendsEndOfRIB = false
	f.neighbors[0].ReceivedCount, f.neighbors[0].UnresolvedCount = 100_000, 1000
	f.assertStep(5, Actions{HoldWithdrawals: true, EndOfRIB: sources{0}})
	f.neighbors[0].ReceivedCount += 50
	f.neighbors[0].UnresolvedCount -= 2
	f.assertStep(7, Actions{HoldWithdrawals: true, EndOfRIB: sources{0}})
	f.assertStep(8, Actions{Idle: sources{0}, EndOfRIB: sources{0}})
}

func TestNoNeighborRenewsTheHoldWithoutProgress(t *testing.T) {
	for name, misbehave := range map[string]func(*Observation){
		"reconnects":         func(n *Observation) { n.Established = !n.Established },
		"adds a prefix":      func(n *Observation) { n.ReceivedCount++ },
		"resolves an entry":  func(n *Observation) { n.UnresolvedCount-- },
		"repeats a transfer": func(n *Observation) { n.ReceivedCount = 5000 - n.ReceivedCount },
	} {
		f := newFixture(t, 1)
		for second := range 30 {
			misbehave(&f.neighbors[0])
			if actions := f.machine.Step(crashTime.Add(time.Duration(second)*time.Second), f.neighbors); actions.HoldWithdrawals && second > 11 {
				t.Fatalf("a neighbor that %s holds the withdrawals at %d s", name, second)
			}
		}
	}
}

func TestEndOfRIBPrecedesTheTimersOfTheOtherNeighbors(t *testing.T) {
	f := newFixture(t, 1)
	f.machine.Step(crashTime, f.neighbors)
	if actions := f.machine.Step(crashTime.Add(gracePeriod-400*time.Millisecond), f.neighbors); len(actions.Expired) != 1 {
		t.Errorf("actions just before the deadline are %+v, expected an expiry", actions)
	}
}

func TestUnresolvedEntriesStayWhileTheirTransferIsOnSchedule(t *testing.T) {
	f := newFixture(t, 1)
	f.machine = NewMachine(crashTime.Add(114*time.Second), gracePeriod, f.machine.GetPending())
	f.neighbors[0].UnresolvedCount = 1_000_000
	f.assertStep(114, Actions{HoldWithdrawals: true, EndOfRIB: sources{0}})
	f.neighbors[0].UnresolvedCount = 300_000
	f.assertStep(117, Actions{SelectAll: true, EndOfRIB: sources{0}})
	f.assertStep(118, Actions{ReplaceUnresolved: sources{0}, EndOfRIB: sources{0}})
}

func TestAbsentNeighborMovesNoEntryOfATransferOnSchedule(t *testing.T) {
	f := newFixture(t, 2)
	f.neighbors[0].UnresolvedCount, f.neighbors[1].Established = 1000, false
	f.machine.Step(crashTime, f.neighbors)
	f.neighbors[0].UnresolvedCount = 10
	f.assertStep(110, Actions{SelectAll: true, ReplaceUnresolved: sources{1}})
}

func TestTransferIsNotIdleDuringTheOtherFamilyOrAnImport(t *testing.T) {
	f := newFixture(t, 1)
	f.neighbors[0].SendsEndOfRIB = false
	for second := range 20 {
		f.neighbors[0].OtherFamilyCount += 4000
		f.assertStep(second, Actions{HoldWithdrawals: true, EndOfRIB: sources{0}})
	}
	f.neighbors[0].IsImporting = true
	f.assertStep(23, Actions{HoldWithdrawals: true, EndOfRIB: sources{0}})
	f.neighbors[0].IsImporting = false
	f.assertStep(24, Actions{Idle: sources{0}, EndOfRIB: sources{0}})
}

func TestAdoptedPathsDelayOnlyTheEndOfTheRecovery(t *testing.T) {
	f := newFixture(t, 2)
	f.machine = NewMachine(crashTime, gracePeriod, []Pending{{Source: 1, Deadline: crashTime.Add(gracePeriod), HasPaths: true}})
	f.neighbors[1] = Observation{Source: 1}
	f.assertStep(0, Actions{SelectAll: true, EndOfRIB: sources{0}})
	f.assertStep(120, Actions{Expired: sources{1}, EndOfRIB: sources{0}})
}

func TestParallelSessionsDoNotWaitForEachOther(t *testing.T) {
	f := newFixture(t, 2)
	f.neighbors[0].Speaker.AS, f.neighbors[1].Speaker.AS = 64501, 64502
	f.assertStep(0, Actions{HoldWithdrawals: true})
	f.neighbors[1].Speaker.AS = 64501
	f.assertStep(0, Actions{HoldWithdrawals: true, EndOfRIB: sources{0, 1}})
}

func TestStalledRestartingSourcesAreQueriedPeriodically(t *testing.T) {
	f := newFixture(t, 3)
	f.neighbors[0].Restarting, f.neighbors[1].Restarting = true, true
	f.assertStep(0, Actions{HoldWithdrawals: true})
	f.neighbors[2].ReceivedCount = 1000
	f.assertStep(2, Actions{HoldWithdrawals: true})
	f.assertStep(4, Actions{HoldWithdrawals: true, Query: sources{0, 1}})
	f.assertStep(5, Actions{HoldWithdrawals: true})
	f.assertStep(6, Actions{HoldWithdrawals: true, Query: sources{0, 1}})
	f.neighbors[1].Restarting = false
	f.assertStep(8, Actions{HoldWithdrawals: true})
}

func TestRemovedNeighborOwesNothing(t *testing.T) {
	f := newFixture(t, 1)
	f.neighbors = nil
	f.assertStep(1, Actions{SelectAll: true, Complete: true})
}

func TestEveryScheduleEndsInTimeWithoutPrematureEndOfRIB(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		f := newFixture(t, rapid.IntRange(1, 5).Draw(r, "neighbor_count"))
		selectionCount := 0
		var actions Actions
		for _, second := range []int{1, 2, 5, 11, 30, 109, 110, 115, 120, 120} {
			changed := &f.neighbors[rapid.IntRange(0, len(f.neighbors)-1).Draw(r, "index")]
			changed.Established = rapid.Bool().Draw(r, "established")
			changed.Restarting = rapid.Bool().Draw(r, "restarting")
			changed.UnresolvedCount = rapid.IntRange(0, changed.UnresolvedCount).Draw(r, "unresolved_count")

			actions = f.machine.Step(crashTime.Add(time.Duration(second)*time.Second), f.neighbors)
			for _, neighbor := range f.neighbors {
				isOther := func(source route.SourceID) bool { return source != neighbor.Source }
				if neighbor.UnresolvedCount > 0 && slices.ContainsFunc(actions.EndOfRIB, isOther) {
					r.Fatalf("End-of-RIB goes to %v while source %d has unresolved entries", actions.EndOfRIB, neighbor.Source)
				}
			}
			for _, source := range actions.Expired {
				f.neighbors[source].Finished, f.neighbors[source].UnresolvedCount = true, 0
			}
			if actions.SelectAll {
				selectionCount++
			}
		}
		if !actions.Complete || selectionCount != 1 {
			r.Fatalf("complete is %t after %d selections, expected true after 1", actions.Complete, selectionCount)
		}
	})
}
