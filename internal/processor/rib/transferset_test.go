package rib

import (
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/wire/route"
)

const transferNeighborCount, transferPrefixCount = 10, 2 * importBatchSize

// transferTest is a RIB with one core, whose first two neighbors have announced every prefix. A higher index has a better path.
type transferTest struct {
	*RIB
	t        *testing.T
	fib      *mapFIB
	sessions []*testSession
	prefixes []route.Prefix
}

func runWithTransfers(t *testing.T, test func(*transferTest)) {
	synctest.Test(t, func(t *testing.T) {
		r := &transferTest{t: t, fib: newMapFIB(), prefixes: makePrefixes(0, transferPrefixCount)}
		r.RIB = New(Options{Settings: testSettings, FIB: r.fib})
		defer r.Close()
		r.importer.scheduler.update(func() { r.importer.scheduler.backlog.freeCoreCount = 1 })
		r.SetPorts(makePorts(transferNeighborCount))
		for index := range transferNeighborCount {
			neighbor := r.AddNeighbor(makeNeighborConfig(index))
			session := openSession(neighbor, SessionParameters{RouterID: neighbor.address, Families: bothFamilies, FourByteAS: true})
			defer session.close()
			r.sessions = append(r.sessions, session)
		}
		r.transferTable(0)
		r.transferTable(1)
		waitUntilIdle()
		test(r)
	})
}

func (r *transferTest) transferTable(index int) {
	r.sessions[index].announce(r.t, makePath(index, transferNeighborCount-index), r.prefixes...)
}

// saturateImport makes a bulk turn wait for the core, once in each maxPassInterval of duration.
func (r *transferTest) saturateImport(duration time.Duration) {
	scheduler := &r.importer.scheduler
	runTurn := func(whileRunning func()) {
		stream := &scheduledStream{credits: make(chan int, 1)}
		scheduler.startTurn(stream, minBulkTurnSize, nil, nil)
		whileRunning()
		scheduler.finishTurn(stream, turnResult{})
	}
	for range duration / maxPassInterval {
		runTurn(func() {
			go runTurn(func() {})
			synctest.Wait()
		})
		time.Sleep(maxPassInterval)
	}
	synctest.Wait()
}

func (r *transferTest) assertSource(prefix route.Prefix, index int) {
	r.t.Helper()
	assertEqual(r.t, "source", r.fib.getEntries()[prefix].Source, r.sessions[index].neighbor.source)
}

func (r *transferTest) countChanges() (count int) {
	for _, batch := range r.fib.getBatches() {
		count += len(batch)
	}
	return count
}

func TestSaturatedTransfersChangeEachPrefixOnce(t *testing.T) {
	runWithTransfers(t, func(r *transferTest) {
		initialCount := r.countChanges()
		for index := 2; index < transferNeighborCount; index++ {
			r.saturateImport(maxPassInterval)
			r.transferTable(index)
		}
		assertEqual(r.t, "HasPendingChanges", r.HasPendingChanges(), true)
		time.Sleep(saturationTimeout + maxPassInterval)
		// The last batch of each transfer is too small to count as one.
		assertAtMost(r.t, "FIB change count", r.countChanges()-initialCount, transferPrefixCount+transferNeighborCount*minTransferBatchSize)
		r.assertSource(r.prefixes[0], transferNeighborCount-1)
		waitUntilIdle()
		assertEqual(r.t, "HasPendingChanges", r.HasPendingChanges(), false)
	})
}

func TestUnsaturatedTransferIsSelectedAtOnce(t *testing.T) {
	runWithTransfers(t, func(r *transferTest) {
		r.transferTable(2)
		time.Sleep(2 * maxPassInterval)
		r.assertSource(r.prefixes[0], 2)
	})
}

func TestSaturationDelaysNoOtherChange(t *testing.T) {
	runWithTransfers(t, func(r *transferTest) {
		r.saturateImport(maxPassInterval)
		r.transferTable(2)
		added := makePrefixes(transferPrefixCount, importBatchSize)
		r.sessions[1].withdraw(r.t, r.prefixes[0])
		r.sessions[3].announce(r.t, makePath(3, 1), r.prefixes[1])
		r.sessions[4].announce(r.t, makePath(4, 1), added...)
		r.saturateImport(2 * maxPassInterval)
		r.assertSource(r.prefixes[0], 2)
		r.assertSource(r.prefixes[1], 3)
		r.assertSource(added[0], 4)
		r.assertSource(r.prefixes[2], 1)
		assertEqual(r.t, "error of Sync", r.Sync(r.t.Context()), nil)
		r.assertSource(r.prefixes[2], 2)
	})
}

func TestLastingSaturationDelaysATransferByMaxTransferDelay(t *testing.T) {
	runWithTransfers(t, func(r *transferTest) {
		r.saturateImport(maxPassInterval)
		r.transferTable(2)
		r.saturateImport(maxTransferDelay + 2*maxPassInterval)
		r.assertSource(r.prefixes[0], 2)
	})
}
