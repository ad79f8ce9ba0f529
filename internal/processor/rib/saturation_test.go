package rib

import (
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/processor/rib/admission"
	"nsfr/internal/processor/rib/pacing"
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
		synctest.Wait()
		r.importer.scheduler.SetCoreCount(1)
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

// saturateImport makes a bulk turn wait for the core, once in each pacing.MaxPassInterval of duration.
func (r *transferTest) saturateImport(duration time.Duration) {
	scheduler := &r.importer.scheduler
	runTurn := func(whileRunning func()) {
		stream := new(admission.NewStream())
		scheduler.StartTurn(stream, admission.MinBulkTurnSize, nil, nil)
		whileRunning()
		scheduler.FinishTurn(stream, admission.TurnResult{})
	}
	for range duration / pacing.MaxPassInterval {
		runTurn(func() {
			go runTurn(func() {})
			synctest.Wait()
		})
		time.Sleep(pacing.MaxPassInterval)
	}
	synctest.Wait()
}

func (r *transferTest) assertSource(prefix route.Prefix, index int) {
	r.t.Helper()
	assertEqual(r.t, "source", r.fib.getEntries()[prefix].Source, r.sessions[index].neighbor.source)
}

func TestUnsaturatedTransferIsSelectedAtOnce(t *testing.T) {
	runWithTransfers(t, func(r *transferTest) {
		r.transferTable(2)
		time.Sleep(2 * pacing.MaxPassInterval)
		r.assertSource(r.prefixes[0], 2)
	})
}

// A path whose selection waited for the other transfers would be late once its own table has ended.
func TestSaturationDelaysNoSelection(t *testing.T) {
	runWithTransfers(t, func(r *transferTest) {
		r.saturateImport(pacing.MaxPassInterval)
		r.transferTable(2)
		added := makePrefixes(transferPrefixCount, importBatchSize)
		r.sessions[1].withdraw(r.t, r.prefixes[0])
		r.sessions[3].announce(r.t, makePath(3, 1), r.prefixes[1])
		r.sessions[4].announce(r.t, makePath(4, 1), added...)
		r.saturateImport(2 * pacing.MaxPassInterval)
		assertEqual(r.t, "IsImportSaturated", r.IsImportSaturated(), true)
		r.assertSource(r.prefixes[0], 2)
		r.assertSource(r.prefixes[1], 3)
		r.assertSource(added[0], 4)
		r.assertSource(r.prefixes[2], 2)
		time.Sleep(admission.SaturationTimeout)
		assertEqual(r.t, "IsImportSaturated after its timeout", r.IsImportSaturated(), false)
	})
}
