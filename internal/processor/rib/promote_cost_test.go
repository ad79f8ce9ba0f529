package rib

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"

	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/route"
)

// In measurePromotion, changedPrefixCount prefixes lose their best path during the outage. The
// crash interrupts the export of pendingPrefixCount others, which half of the neighbors have been sent.
const changedPrefixCount, pendingPrefixCount = 1000, 300

// promotionCost is the work from PreparePromotion until every stream has written its changes.
type promotionCost struct {
	passCount, batchCount, encodedPrefixCount, writeCount, allocationCount int
}

// discardingWriter discards the output of a stream without an allocation.
type discardingWriter struct{ writeCount int }

func (w *discardingWriter) Write(data []byte) (int, error) {
	return len(data), w.WriteWithWatermarks(data, [route.FamilyCount]Watermark{})
}

func (w *discardingWriter) WriteWithWatermarks(data []byte, _ [route.FamilyCount]Watermark) error {
	w.writeCount += hotloop.CountTrue(len(data) > 0)
	return nil
}

// pairMember is the active RIB or the standby of measurePromotion. Its first two neighbors announce every prefix.
type pairMember struct {
	*RIB
	sessions []*testSession
}

func newPairMember(t *testing.T, options Options, neighborCount int, prefixes []route.Prefix) *pairMember {
	options.Settings = nonstopSettings
	m := &pairMember{RIB: New(options)}
	m.SetPorts(makePorts(neighborCount))
	for index := range neighborCount {
		neighbor := m.AddNeighbor(makeNeighborConfig(index))
		parameters := SessionParameters{RouterID: neighbor.address, Families: bothFamilies, FourByteAS: true}
		if options.Standby {
			m.sessions = append(m.sessions, &testSession{Stream: neighbor.Open(parameters)})
		} else {
			m.sessions = append(m.sessions, openSession(neighbor, parameters))
		}
	}
	for index := range 2 {
		m.sessions[index].announce(t, makePath(index, index+1), prefixes...)
	}
	waitUntilIdle()
	return m
}

// prepareTakeover crashes an active RIB, and returns its standby.
func prepareTakeover(t *testing.T, neighborCount int, prefixes []route.Prefix) (*pairMember, Promotion) {
	fib := newMapFIB()
	active := newPairMember(t, Options{FIB: fib}, neighborCount, prefixes)
	standby := newPairMember(t, Options{Standby: true}, neighborCount, prefixes)
	sequence, batches := active.CopyInstalled()
	for batch := range batches {
		assertEqual(t, "error of MirrorInstalled", standby.MirrorInstalled(0, batch), nil)
	}
	for _, session := range active.sessions[neighborCount/2:] {
		session.receiver.setBlocked(true)
	}
	for _, member := range []*pairMember{active, standby} {
		member.sessions[0].announce(t, makePath(0, 1), makePrefixes(len(prefixes), pendingPrefixCount)...)
	}
	waitUntilIdle()
	for _, batch := range fib.getBatches()[sequence:] {
		sequence++
		assertEqual(t, "error of MirrorInstalled", standby.MirrorInstalled(sequence, batch), nil)
	}
	promotion := Promotion{FIB: fib, Sequence: sequence, Resumed: map[*Stream][route.FamilyCount]Watermark{}}
	for index, session := range active.sessions {
		promotion.Resumed[standby.sessions[index].Stream] = session.receiver.getWatermarks()
		session.close()
	}
	active.Close()
	waitUntilIdle()
	return standby, promotion
}

func (m *pairMember) countWork() promotionCost {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return promotionCost{
		passCount:          int(m.selector.passCount.Load()),
		batchCount:         int(m.exporter.GetBatchCount()),
		encodedPrefixCount: int(m.exporter.GetEncodedPrefixCount()),
		allocationCount:    int(statistics.Mallocs),
	}
}

// runPromotion imports the withdrawals of the outage, promotes m, and starts its streams.
func (m *pairMember) runPromotion(t *testing.T, promotion Promotion, prefixes []route.Prefix) []discardingWriter {
	var changed []route.Prefix
	for chunk := range slices.Chunk(prefixes, len(prefixes)/changedPrefixCount) {
		changed = append(changed, chunk[0])
	}
	m.PreparePromotion()
	m.sessions[0].withdraw(t, changed...)
	synctest.Wait()
	m.Promote(promotion)
	writers := make([]discardingWriter, len(m.sessions))
	for index, session := range m.sessions {
		go func() { _ = session.Export(t.Context(), &writers[index]) }() // It ends with the RIB.
	}
	synctest.Wait()
	return writers
}

func measurePromotion(t *testing.T, neighborCount, prefixCount int) (cost promotionCost) {
	synctest.Test(t, func(t *testing.T) {
		prefixes := makePrefixes(0, prefixCount)
		standby, promotion := prepareTakeover(t, neighborCount, prefixes)
		defer standby.Close()
		before := standby.countWork()
		writers := standby.runPromotion(t, promotion, prefixes)
		after := standby.countWork()
		cost = promotionCost{
			passCount:          after.passCount - before.passCount,
			batchCount:         after.batchCount - before.batchCount,
			encodedPrefixCount: after.encodedPrefixCount - before.encodedPrefixCount,
			allocationCount:    after.allocationCount - before.allocationCount,
		}
		for _, writer := range writers {
			cost.writeCount += writer.writeCount
		}
	})
	t.Logf("%d neighbors and %d prefixes cost %+v", neighborCount, prefixCount, cost)
	return cost
}

func assertAtMost(t *testing.T, name string, actual, limit int) {
	t.Helper()
	if actual > limit {
		t.Errorf("%s is %d, expected at most %d", name, actual, limit)
	}
}

// The virtual clock stands still during a promotion, so a step that waits for a timer loses its write.
func TestPromotionCostsOnePassOneEncodingAndOneWriteForEachNeighbor(t *testing.T) {
	const fewNeighborCount, manyNeighborCount, smallPrefixCount, largePrefixCount = 10, 160, 2000, 32_000
	small := measurePromotion(t, fewNeighborCount, smallPrefixCount)
	wide := measurePromotion(t, manyNeighborCount, smallPrefixCount)
	large := measurePromotion(t, fewNeighborCount, largePrefixCount)
	for _, cost := range []promotionCost{small, wide, large} {
		assertAtMost(t, "pass count", cost.passCount, 1)
		assertAtMost(t, "batch count", cost.batchCount, 2)
		assertEqual(t, "encoded prefix count", cost.encodedPrefixCount, changedPrefixCount+pendingPrefixCount)
	}
	assertEqual(t, "write count", wide.writeCount, manyNeighborCount)
	const addedNeighborCount = manyNeighborCount - fewNeighborCount
	assertAtMost(t, "allocation count of a neighbor", (wide.allocationCount-small.allocationCount)/addedNeighborCount, 40)
	assertAtMost(t, "allocation count of the unchanged prefixes", large.allocationCount-small.allocationCount, 2000)
}

func TestPromotionEncodesButSendsNothingBeforeTheCardsHaveInstalledIt(t *testing.T) {
	prefixes := makePrefixes(0, 10)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		var initialCount uint64
		s.beforePromotion = func() {
			r.fib.setBlocked(true)
			s.PreparePromotion()
			s.sessions[0].withdraw(t, prefixes...)
			initialCount = s.exporter.GetEncodedPrefixCount()
		}
		r.promote(s)
		r.assertSent(0, 0)
		assertEqual(t, "encoded prefix count", int(s.exporter.GetEncodedPrefixCount()-initialCount), len(prefixes))
		r.fib.setBlocked(false)
		r.assertSent(len(prefixes), 0)
	})
}
