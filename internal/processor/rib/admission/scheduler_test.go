package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/testutil"
)

func TestImportCredit(t *testing.T) {
	idle, longPass := importBacklog{freeCoreCount: 1}, importBacklog{
		freeCoreCount: 1, unselectedCount: 1, selectedCount: 10, bulkRouteCount: 49,
	}
	exhaustedPass, overfull := longPass, importBacklog{freeCoreCount: 1, isTableOverfull: true}
	exhaustedPass.bulkRouteCount++
	for _, test := range []struct {
		name     string
		shared   importBacklog
		stream   streamBacklog
		expected int
	}{
		{"large input", idle, streamBacklog{inputSize: 2 * MaxTurnSize}, MaxTurnSize},
		{"no free core", importBacklog{}, streamBacklog{inputSize: 1}, 0},
		{"transfer behind selection", longPass, streamBacklog{inputSize: MinBulkTurnSize}, MinBulkTurnSize},
		{"transfer ahead of selection", exhaustedPass, streamBacklog{inputSize: MinBulkTurnSize}, 0},
		{"small input during that pass", exhaustedPass, streamBacklog{inputSize: 100}, 100},
		{
			"transfer during an urgent selection", importBacklog{freeCoreCount: 1, urgentCount: 2000},
			streamBacklog{inputSize: MinBulkTurnSize}, 0,
		},
		{"unselected withdrawals", idle, streamBacklog{inputSize: 1, withdrawalCount: MaxUnselectedWithdrawals}, 0},
		{"many new prefixes in an overfull table", overfull, streamBacklog{inputSize: 1, excessIDCount: maxExcessIDCount}, 0},
		{"few new prefixes in an overfull table", overfull, streamBacklog{inputSize: 1, excessIDCount: 1}, 1},
	} {
		testutil.AssertEqual(t, test.name, getImportCredit(test.shared, test.stream), test.expected)
	}
}

func TestFeedsOfAnyPackingFinishTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const routeCount, turnCount = 500, 4*100 + 500
		scheduler, start := Scheduler{backlog: importBacklog{freeCoreCount: 1}}, time.Now()
		var feeds sync.WaitGroup
		for _, routesPerTurn := range []int{10, 10, 10, 10, 10, 10, 10, 10, 2, 2} {
			feeds.Go(func() {
				stream := new(NewStream())
				for range routeCount / routesPerTurn {
					scheduler.StartTurn(stream, 1, nil, nil)
					time.Sleep(time.Millisecond)
					scheduler.FinishTurn(stream, TurnResult{RouteCount: routesPerTurn})
				}
				if lastTurn := time.Since(start).Milliseconds(); lastTurn < turnCount*9/10 {
					t.Errorf("a feed with %d routes in each turn finished in turn %d of %d", routesPerTurn, lastTurn, turnCount)
				}
			})
		}
		feeds.Wait()
	})
}
