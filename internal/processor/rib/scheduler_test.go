package rib

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/wire/route"
)

func TestImportCredit(t *testing.T) {
	idle, longPass := importBacklog{freeCoreCount: 1}, importBacklog{freeCoreCount: 1, unselectedCount: 1, selectedCount: 10, bulkRouteCount: 49}
	exhaustedPass, overfull := longPass, importBacklog{freeCoreCount: 1, isTableOverfull: true}
	exhaustedPass.bulkRouteCount++
	for _, test := range []struct {
		name     string
		shared   importBacklog
		stream   streamBacklog
		expected int
	}{
		{"large input", idle, streamBacklog{inputSize: 2 * maxTurnSize}, maxTurnSize},
		{"no free core", importBacklog{}, streamBacklog{inputSize: 1}, 0},
		{"transfer behind selection", longPass, streamBacklog{inputSize: minBulkTurnSize}, minBulkTurnSize},
		{"transfer ahead of selection", exhaustedPass, streamBacklog{inputSize: minBulkTurnSize}, 0},
		{"small input during that pass", exhaustedPass, streamBacklog{inputSize: 100}, 100},
		{"transfer during an urgent selection", importBacklog{freeCoreCount: 1, urgentCount: 2000}, streamBacklog{inputSize: minBulkTurnSize}, 0},
		{"unselected withdrawals", idle, streamBacklog{inputSize: 1, withdrawalCount: maxUnselectedWithdrawals}, 0},
		{"many new prefixes in an overfull table", overfull, streamBacklog{inputSize: 1, excessIDCount: maxExcessIDCount}, 0},
		{"few new prefixes in an overfull table", overfull, streamBacklog{inputSize: 1, excessIDCount: 1}, 1},
	} {
		assertEqual(t, test.name, getImportCredit(test.shared, test.stream), test.expected)
	}
}

func TestFeedsOfAnyPackingFinishTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const routeCount, turnCount = 500, 4*100 + 500
		scheduler, start := importScheduler{backlog: importBacklog{freeCoreCount: 1}}, time.Now()
		var feeds sync.WaitGroup
		for _, routesPerTurn := range []int{10, 10, 10, 10, 10, 10, 10, 10, 2, 2} {
			feeds.Go(func() {
				stream := &newStreamInput(SessionParameters{}).scheduled
				for range routeCount / routesPerTurn {
					scheduler.startTurn(stream, 1, nil, nil)
					time.Sleep(time.Millisecond)
					scheduler.finishTurn(stream, turnResult{routeCount: routesPerTurn})
				}
				if lastTurn := time.Since(start).Milliseconds(); lastTurn < turnCount*9/10 {
					t.Errorf("a feed with %d routes in each turn finished in turn %d of %d", routesPerTurn, lastTurn, turnCount)
				}
			})
		}
		feeds.Wait()
	})
}

func TestCloseEndsAWaitingImport(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		waitUntilIdle()
		r.importer.scheduler.reportSelection(0, 1)
		results := make(chan error, 1)
		go func() {
			results <- r.sessions[0].Import(makePath(0, 1).appendUpdates(nil, true, makePrefixes(0, minBulkTurnSize)))
		}()
		synctest.Wait()
		assertEqual(t, "finished imports", len(results), 0)
		r.sessions[0].Close()
		assertEqual(t, "result", <-results, ErrClosed)
		assertEqual(t, "waiting streams", len(r.importer.scheduler.waiters), 0)
	})
}

func TestTableTransferAdvancesWithALongPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount, importCount = 3, 4 * routesPerSelection
		resume := make(chan struct{})
		r := New(Options{Settings: testSettings, FIB: callbackFIB{onProgram: func([]route.Change) { <-resume }}})
		defer r.Close()
		r.SetPorts(makePorts(2))
		parameters := SessionParameters{Families: bothFamilies, FourByteAS: true}
		first, second := openSession(r.AddNeighbor(makeNeighborConfig(0)), parameters), openSession(r.AddNeighbor(makeNeighborConfig(1)), parameters)
		defer first.close()
		defer second.close()
		prefixes, rejectedPath := makePrefixes(0, roundCount*flushSize), testPath{asPath: []uint32{localAS}}
		r.runBetweenBatches(func() {
			r.coreCount = 1
			first.announce(t, testPath{port: route.FirstPort}, prefixes...)
		})
		resume <- struct{}{}
		waitUntilIdle()

		var completedCount atomic.Int64
		go func() {
			updates := rejectedPath.appendUpdates(nil, true, prefixes[:flushSize])
			for range importCount {
				second.importUpdates(t, updates)
				completedCount.Add(1)
			}
		}()
		for _, expected := range []int64{routesPerSelection, 2 * routesPerSelection} {
			waitUntilIdle()
			assertEqual(t, "completed imports during the pass", completedCount.Load(), expected)
			first.announce(t, testPath{port: route.FirstPort}, prefixes[0]) // A small import does not wait.
			resume <- struct{}{}
		}
		close(resume)
		waitUntilIdle()
		assertEqual(t, "completed imports after the pass", completedCount.Load(), importCount)
	})
}
