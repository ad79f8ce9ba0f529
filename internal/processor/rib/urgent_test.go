package rib

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/wire/route"
)

// The pass has two rounds, and its workers reach flushSize. Paths change during
// the flushes, for prefixes that are programmed, unflushed or not yet selected.
func TestChangesDuringLongPassMatchModel(t *testing.T) {
	for _, coreCount := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			tableSize := coreCount*flushSize + 2*selectionBatchSize
			s := newSimulation(t, uint64(coreCount), simulationOptions{prefixCount: simulatedPrefixCount, hasRegularPaths: true})
			defer s.stopRIB()
			waitUntilIdle()

			paused, resume := make(chan int), make(chan struct{})
			s.rib.runBetweenBatches(func() {
				s.rib.coreCount = coreCount
				s.fib.onProgram = func(changeCount int) {
					paused <- changeCount
					<-resume
				}
				s.announceTable(0, tableSize)
			})
			if s.importDuringFlushes(tableSize, paused, resume) == 0 {
				t.Error("no prefix entered the urgent queue")
			}
			s.rib.runBetweenBatches(func() { s.fib.onProgram = nil })
			s.firstPrefixIndex = tableSize
			s.converge()
			s.verifyFIB()
			s.verifyNeighbor(1)
		})
	}
}

func (s *simulation) announceTable(index, tableSize int) {
	neighbor, prefixes := s.neighbors[index], makePrefixes(0, tableSize)
	path := testPath{port: neighbor.config.Port, asPath: []uint32{neighbor.config.AS, 9}}
	for _, prefix := range prefixes {
		neighbor.paths[prefix] = path
	}
	s.sessions[index].announce(s.t, path, prefixes...)
}

// importDuringFlushes returns the peak length of the IPv4 urgent queue once the RIB is idle.
// It starts at the first full flush, because imports cause compactions, which shorten the rounds.
func (s *simulation) importDuringFlushes(tableSize int, paused <-chan int, resume chan<- struct{}) (peakLength int) {
	queue := &s.rib.tables[route.IPv4].urgent
	for hasLargeFlush := false; ; {
		select {
		case changeCount := <-paused:
			hasLargeFlush = hasLargeFlush || changeCount >= flushSize-simulatedPrefixCount
		case <-time.After(time.Minute):
			return peakLength
		}
		if hasLargeFlush && queue.IsOpen() {
			for _, s.firstPrefixIndex = range []int{s.random.IntN(tableSize), tableSize - s.random.IntN(selectionBatchSize), tableSize} {
				s.importConcurrently()
			}
			peakLength = max(peakLength, queue.Len())
		}
		resume <- struct{}{}
	}
}

// The withdrawal comes from a neighbor with no other change. Its prefix has a backup path and the highest ID.
func TestChangeDoesNotWaitForTheWorkOfOtherNeighbors(t *testing.T) {
	const tableSize = 4 * flushSize
	for name, test := range map[string]struct {
		marker          route.Prefix
		precedesThePass bool
	}{
		"during the pass": {marker: makePrefixes(0, tableSize+1)[tableSize]},
		"before the pass": {marker: makePrefixes(0, tableSize+1)[tableSize], precedesThePass: true},
		"other family":    {marker: route.MustParsePrefix("2a00:1::/32")},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				prefixes := makePrefixes(0, tableSize)
				var onProgram func(changes []route.Change)
				r := New(Options{Settings: testSettings, FIB: callbackFIB{onProgram: func(changes []route.Change) { onProgram(changes) }}})
				defer r.Close()
				r.runBetweenBatches(func() { r.coreCount, onProgram = 1, func([]route.Change) {} })
				r.SetPorts(makePorts(3))
				var sessions [3]*testSession
				for index := range sessions {
					sessions[index] = openSession(r.AddNeighbor(makeNeighborConfig(index)), SessionParameters{Families: bothFamilies, FourByteAS: true})
					defer sessions[index].close()
					sessions[index].receiver.setBlocked(true)
				}
				busy, quiet, backup := sessions[0], sessions[1], sessions[2]
				busy.announce(t, makePath(0, 1), prefixes...)
				quiet.announce(t, makePath(1, 1), test.marker)
				backup.announce(t, makePath(2, 3), test.marker)
				waitUntilIdle()

				programmedCount, countAtMarker := 0, -1
				importDuringPass := sync.OnceFunc(func() {
					for chunk := range slices.Chunk(prefixes[:2*flushSize], importBatchSize) { // Bulk input would wait for the pass.
						busy.withdraw(t, chunk...)
					}
					if !test.precedesThePass {
						quiet.withdraw(t, test.marker)
					}
				})
				r.runBetweenBatches(func() {
					onProgram = func(changes []route.Change) {
						importDuringPass()
						if slices.ContainsFunc(changes, func(change route.Change) bool { return change.Prefix == test.marker }) {
							countAtMarker = programmedCount
						}
						programmedCount += len(changes)
					}
					if busy.withdraw(t, prefixes[:tableSize-flushSize/2]...); test.precedesThePass {
						quiet.withdraw(t, test.marker)
					}
				})
				waitUntilIdle()
				if countAtMarker < 0 || countAtMarker > 2*flushSize {
					t.Errorf("%d changes preceded the marker, expected 0 to %d", countAtMarker, 2*flushSize)
				}
			})
		})
	}
}

func TestChangePreemptsTheExportOfALongPass(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const tableSize = 2 * flushSize
		prefixes := makePrefixes(0, tableSize+1)
		r.sessions[1].close()
		r.sessions[0].close()
		r.openBlocked(0)
		r.openBlocked(1)
		r.runBetweenBatches(func() { r.coreCount = 1 })
		r.sessions[0].announce(t, makePath(0, 1), prefixes[:tableSize]...)
		for index, chunk := range slices.Collect(slices.Chunk(prefixes, 16)) { // A batch never splits the prefixes of one path.
			path := makePath(1, 3)
			path.communities = []uint32{uint32(index + 1)}
			r.sessions[1].announce(t, path, chunk...)
		}
		waitUntilIdle()
		r.exporter.Limits.BatchSize, r.exporter.Limits.SmallBatchSize = 1024, 128
		reader := r.sessions[2].receiver
		reader.setBlocked(true)
		r.announce(0, makePrefixes(tableSize+1, 1)...) // The reader takes no batch before the pass has ended.
		waitUntilIdle()
		initialCount := reader.announcementCount + 1
		r.runBetweenBatches(func() { r.sessions[0].withdraw(t, prefixes[:tableSize]...) })
		waitUntilIdle()
		reader.releaseWaiters()
		waitUntilIdle()
		r.sessions[1].withdraw(t, prefixes[tableSize])
		waitUntilIdle()
		reader.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "withdrawal count", reader.withdrawalCount, 1)
		assertEqual(t, "replacement count", reader.announcementCount-initialCount, tableSize)
		if count := reader.countAtWithdrawal - initialCount; count > tableSize/3 {
			t.Errorf("%d replacements preceded the withdrawal, expected at most %d", count, tableSize/3)
		}
	})
}
