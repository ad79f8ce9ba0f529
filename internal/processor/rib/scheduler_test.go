package rib

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"nsfr/internal/processor/rib/admission"
	"nsfr/internal/wire/route"
)

func TestCloseEndsAWaitingImport(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		waitUntilIdle()
		r.importer.scheduler.ReportSelection(0, 1)
		results := make(chan error, 1)
		go func() {
			results <- r.sessions[0].Import(makePath(0, 1).appendUpdates(nil, true, makePrefixes(0, admission.MinBulkTurnSize)))
		}()
		synctest.Wait()
		assertEqual(t, "finished imports", len(results), 0)
		r.sessions[0].Close()
		assertEqual(t, "result", <-results, ErrClosed)
		_, waiterCount := r.importer.scheduler.GetLoad()
		assertEqual(t, "waiting streams", waiterCount, 0)
	})
}

func TestTableTransferAdvancesWithALongPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount, importCount = 3, 4 * admission.RoutesPerSelection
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
		for _, expected := range []int64{admission.RoutesPerSelection, 2 * admission.RoutesPerSelection} {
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
