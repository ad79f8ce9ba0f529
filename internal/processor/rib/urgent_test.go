package rib

import (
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
		if hasLargeFlush && queue.isOpen.Load() {
			for _, s.firstPrefixIndex = range []int{s.random.IntN(tableSize), tableSize - s.random.IntN(selectionBatchSize), tableSize} {
				s.importConcurrently()
			}
			peakLength = max(peakLength, len(queue.ids))
		}
		resume <- struct{}{}
	}
}
