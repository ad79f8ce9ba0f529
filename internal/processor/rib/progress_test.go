package rib

import (
	"io"
	"testing"

	"nsfr/internal/processor/rib/export"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/route"
)

func TestStuckStepStaysTheOldestWhileAnotherNeighborImports(t *testing.T) {
	r := newImportRouter(makeNeighborConfigs(2)...)
	defer r.Close()
	parameters := SessionParameters{Families: route.NewFamilySet(route.IPv4), FourByteAS: true}
	neighbor := r.neighbors[0]
	stream, updates := neighbor.Open(parameters), makePath(0, 1).appendUpdates(nil, true, makePrefixes(0, 1))
	blocked, unblocked := make(chan struct{}), make(chan struct{})
	blockExport := func() {
		go r.tables[route.IPv4].export.Inspect(func(export.TableStats) {
			close(blocked)
			<-unblocked
		})
		<-blocked
	}
	for name, test := range map[string]struct {
		step                *hotloop.Step
		block, unblock, run func()
	}{
		"import": {&neighbor.importWork, neighbor.received[route.IPv4].writerMutex.Lock, neighbor.received[route.IPv4].writerMutex.Unlock, func() { _ = stream.Import(updates) }},
		"export": {&neighbor.output.Work, blockExport, func() { close(unblocked) }, func() { _ = stream.Export(t.Context(), io.Discard) }},
	} {
		test.block()
		go test.run()
		testutil.WaitUntil(t, name+" has begun", func() bool { return test.step.GetStartTime() != 0 })
		first, _ := r.GetOldestStep()
		r.importUpdates(t, 1, makePath(1, 1).appendUpdates(nil, true, makePrefixes(1, 10)))
		if second, isRunning := r.GetOldestStep(); !isRunning || second != first {
			t.Errorf("%s: the oldest step has changed from %d to %d", name, first, second)
		}
		test.unblock()
		testutil.WaitUntil(t, name+" has ended", func() bool { _, isRunning := r.GetOldestStep(); return !isRunning })
	}
}

func TestBlockedWriteIsNoStepAndKeepsItsWithdrawalPending(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, makePrefix(route.IPv4, 0))
		waitUntilIdle()
		r.sessions[2].receiver.setBlocked(true)
		r.expireFirstNeighbor()
		_, isRunning := r.GetOldestStep()
		assertEqual(t, "a step is running", isRunning, false)
		assertEqual(t, "HasUrgentChanges during the write", r.neighbors[2].HasUrgentChanges(), true)
		r.sessions[2].receiver.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "HasUrgentChanges after the write", r.neighbors[2].HasUrgentChanges(), false)
	})
}
