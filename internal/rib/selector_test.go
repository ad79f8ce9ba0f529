package rib

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/route"
)

// callbackFIB calls onProgram for each batch.
type callbackFIB struct {
	discardFIB
	onProgram func([]route.Change)
}

func (f callbackFIB) Program(changes []route.Change) uint64 {
	f.onProgram(changes)
	return 0
}

func TestConfigurationDoesNotWaitForTheWholePass(t *testing.T) {
	var r *RIB
	var programmedCount atomic.Int64
	countAtTurn := make(chan int64, 1)
	r = New(Options{Settings: testSettings, Recovering: true, FIB: callbackFIB{onProgram: func([]route.Change) {
		if programmedCount.Add(1) > 1 {
			return
		}
		go r.runBetweenBatches(func() { countAtTurn <- programmedCount.Load() })
		for !r.selection.hasWaiter.Load() {
			runtime.Gosched()
		}
	}}})
	defer r.Close()
	r.SetPorts(makePorts(1))
	session := openSession(r.AddNeighbor(makeNeighborConfig(0)), SessionParameters{Families: bothFamilies, FourByteAS: true})
	defer session.close()
	session.announce(t, testPath{port: route.FirstPort}, makePrefixes(0, 3*r.coreCount*selectionBatchSize)...)
	r.FinishLoading()
	if count := <-countAtTurn; count > int64(r.coreCount) {
		t.Errorf("the call waited for %d batches of %d workers", count, r.coreCount)
	}
}

func TestPrefixThatChangesBeforeItsBatchIsSelectedOnce(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefix, table := makePrefix(route.IPv4, 0), r.tables[route.IPv4]
		r.runBetweenBatches(func() {
			r.sessions[1].announce(t, makePath(1, 2), prefix)
			ids := table.takeDirty(nil)
			r.sessions[0].announce(t, makePath(0, 1), prefix)
			table.selectPrefixes(ids, true, func() bool { return false })
			assertEqual(t, "count of dirty prefixes", len(table.takeDirty(nil)), 0)
		})
		assertEqual(t, "source index", r.getSourceIndex(prefix), 0)
	})
}

func TestPathThatLosesTieIsNotSelected(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefix := makePrefix(route.IPv4, 0)
		r.sessions[0].announce(t, makePath(0, 1), prefix)
		r.sessions[1].announce(t, makePath(1, 1), prefix)
		waitUntilIdle()
		r.runBetweenBatches(func() {
			r.sessions[2].announce(t, makePath(2, 1), prefix)
			assertEqual(t, "HasPendingChanges", r.HasPendingChanges(), false)
		})
	})
}

func TestPathThatLosesTieEliminatesWinnerByMED(t *testing.T) {
	// The winner's neighbor is in AS 1.
	for _, test := range []struct{ loserAS, firstAS uint32 }{{1, 1}, {4, 1}, {4, 4}} {
		runWithRouter(t, func(t *testing.T, r *testRouter) {
			prefix, config := makePrefix(route.IPv4, 0), makeNeighborConfig(2)
			r.sessions[0].announce(t, testPath{port: route.FirstPort, asPath: []uint32{test.firstAS}, med: 1}, prefix)
			r.sessions[1].announce(t, makePath(1, 1), prefix)
			r.sessions[2].announce(t, makePath(2, 1), prefix)
			assertEqual(t, "source index", r.getSourceIndex(prefix), 0)

			config.Source, config.Address, config.AS = config.Source+1, config.Address.Next().Next(), test.loserAS
			loser := openSession(r.AddNeighbor(config), SessionParameters{RouterID: config.Address, Families: bothFamilies, FourByteAS: true})
			defer loser.close()
			loser.announce(t, testPath{port: config.Port, asPath: []uint32{test.firstAS}}, prefix)
			assertEqual(t, "source index", r.getSourceIndex(prefix), 1)
		})
	}
}

func TestNewerChangeOvertakesLongPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batchSizes := make(chan int, 4)
		r := New(Options{Settings: testSettings, Recovering: true, FIB: callbackFIB{onProgram: func(changes []route.Change) {
			batchSizes <- len(changes)
			time.Sleep(2 * overtakeInterval)
		}}})
		defer r.Close()
		r.coreCount = 1
		r.SetPorts(makePorts(1))
		session := openSession(r.AddNeighbor(makeNeighborConfig(0)), SessionParameters{Families: bothFamilies, FourByteAS: true})
		defer session.close()
		session.announce(t, makePath(0, 1), makePrefixes(1, 3*selectionBatchSize)...)
		r.FinishLoading()
		<-batchSizes
		session.announce(t, makePath(0, 1), makePrefixes(0, 1)...)
		waitUntilIdle()
		assertEqual(t, "size of the second batch", <-batchSizes, 1)
	})
}

func TestNewDestinationGoesFirstInLargePass(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 3*selectionBatchSize)
		r.announce(1, prefixes[1:]...)
		r.announce(2, prefixes[1:]...)
		r.fib.changeCount = 0
		r.runBetweenBatches(func() { r.sessions[0].announce(t, makePath(0, 1), prefixes...) })
		waitUntilIdle()
		assertEqual(t, "first prefix", r.fib.firstChange.Prefix, prefixes[0])
	})
}
