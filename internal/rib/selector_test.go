package rib

import (
	"runtime"
	"sync/atomic"
	"testing"

	"nsfr/internal/route"
)

// callbackFIB calls onProgram for each batch.
type callbackFIB struct {
	discardFIB
	onProgram func()
}

func (f callbackFIB) Program([]route.Change) uint64 {
	f.onProgram()
	return 0
}

func TestConfigurationDoesNotWaitForTheWholePass(t *testing.T) {
	var r *RIB
	var programmedCount atomic.Int64
	countAtTurn := make(chan int64, 1)
	r = New(Options{Settings: testSettings, Recovering: true, FIB: callbackFIB{onProgram: func() {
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
