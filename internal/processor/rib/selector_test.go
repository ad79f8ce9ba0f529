package rib

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"nsfr/internal/wire/route"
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
		for !r.selector.lock.HasWaiter() {
			runtime.Gosched()
		}
	}}})
	defer r.Close()
	r.runBetweenBatches(func() { r.coreCount = 2 })
	r.SetPorts(makePorts(1))
	session := openSession(r.AddNeighbor(makeNeighborConfig(0)), SessionParameters{Families: bothFamilies, FourByteAS: true})
	defer session.close()
	session.announce(t, testPath{port: route.FirstPort}, makePrefixes(0, 3*r.coreCount*flushSize)...)
	r.FinishLoading()
	if count := <-countAtTurn; count > int64(r.coreCount) {
		t.Errorf("the call waited for %d batches of %d workers", count, r.coreCount)
	}
}

func TestNewAndWithdrawnPrefixesPreemptALongPass(t *testing.T) {
	const tableSize = 3 * flushSize
	prefixes, path := makePrefixes(0, tableSize+1), testPath{port: route.FirstPort}
	withdrawn, added := prefixes[0], prefixes[tableSize]
	programmed, resume := make(chan []route.Change, tableSize/flushSize+2), make(chan struct{})
	r := New(Options{Settings: testSettings, Recovering: true, FIB: callbackFIB{onProgram: func(changes []route.Change) {
		programmed <- slices.Clone(changes)
		<-resume
	}}})
	defer r.Close()
	r.runBetweenBatches(func() { r.coreCount = 1 })
	r.SetPorts(makePorts(1))
	session := openSession(r.AddNeighbor(makeNeighborConfig(0)), SessionParameters{Families: bothFamilies, FourByteAS: true})
	defer session.close()
	session.announce(t, path, prefixes[:tableSize]...)
	r.FinishLoading()

	first := (<-programmed)[0]
	session.announce(t, path, added)
	session.withdraw(t, withdrawn)
	close(resume)
	if actual, expected := <-programmed, []route.Change{{Prefix: withdrawn}, {Prefix: added, Entry: first.Entry, Fingerprint: first.Fingerprint}}; !slices.Equal(actual, expected) {
		t.Errorf("the second call of Program has %d changes from %v on, expected %v", len(actual), actual[0], expected)
	}
}

func TestPromotionFinishesTheBackgroundPassOfAStandby(t *testing.T) {
	// A standby's publisher reads coreCount without the selection lock.
	threadCount := runtime.GOMAXPROCS(2)
	r := New(Options{Settings: nonstopSettings, Standby: true})
	runtime.GOMAXPROCS(threadCount)
	defer r.Close()
	r.SetPorts(makePorts(1))
	session := openSession(r.AddNeighbor(makeNeighborConfig(0)), SessionParameters{Families: bothFamilies, FourByteAS: true})
	defer session.close()
	prefixes, table := makePrefixes(0, 3*flushSize), r.tables[route.IPv4]
	r.runBetweenBatches(func() {
		session.announce(t, testPath{port: route.FirstPort}, prefixes...)
		table.mutex.Lock() // The pass stops in its first batch.
	})
	for !table.urgent.IsOpen() {
		runtime.Gosched()
	}
	assertEqual(t, "mayRunInBackground without a barrier", r.selector.mayRunInBackground(), true)
	r.selector.addBarrier(func() {})
	assertEqual(t, "mayRunInBackground with a barrier", r.selector.mayRunInBackground(), false)
	go func() {
		for !r.selector.lock.HasWaiter() {
			runtime.Gosched()
		}
		table.mutex.Unlock()
	}()
	var programmedCount atomic.Int64
	r.Promote(Promotion{FIB: callbackFIB{onProgram: func(changes []route.Change) { programmedCount.Add(int64(len(changes))) }}})
	assertEqual(t, "error of Sync", r.Sync(t.Context()), nil)
	assertEqual(t, "programmed count", programmedCount.Load(), int64(len(prefixes)))
}

func TestLargePassSelectsLostThenNewThenOtherPrefixes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const protectedCount = 2 * selectionBatchSize
		prefixes := makePrefixes(0, protectedCount+2)
		protected, lost, added := prefixes[:protectedCount], prefixes[protectedCount], prefixes[protectedCount+1]
		var programmed []route.Prefix
		r := New(Options{Settings: testSettings, FIB: callbackFIB{onProgram: func(changes []route.Change) {
			for _, change := range changes {
				programmed = append(programmed, change.Prefix)
			}
		}}})
		defer r.Close()
		r.runBetweenBatches(func() { r.coreCount = 1 })
		r.SetPorts(makePorts(2))
		parameters := SessionParameters{Families: bothFamilies, FourByteAS: true}
		first, second := openSession(r.AddNeighbor(makeNeighborConfig(0)), parameters), openSession(r.AddNeighbor(makeNeighborConfig(1)), parameters)
		defer first.close()
		defer second.close()
		second.announce(t, testPath{port: route.FirstPort + 1}, protected...)
		first.announce(t, testPath{port: route.FirstPort}, prefixes[:protectedCount+1]...)
		waitUntilIdle()

		r.runBetweenBatches(func() {
			programmed = nil
			second.announce(t, testPath{port: route.FirstPort + 1}, added)
			first.withdraw(t, prefixes[:protectedCount+1]...)
		})
		waitUntilIdle()
		if expected := append([]route.Prefix{lost, added}, protected...); !slices.Equal(programmed, expected) {
			t.Errorf("Program got %d prefixes that start with %v, expected %d that start with %v",
				len(programmed), programmed[:min(len(programmed), 3)], len(expected), expected[:3])
		}
	})
}
