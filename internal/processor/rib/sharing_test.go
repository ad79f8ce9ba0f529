package rib

import (
	"slices"
	"testing"
	"testing/synctest"

	"nsfr/internal/processor/rib/export"
	"nsfr/internal/wire/route"
)

const groupMemberCount, groupTableSize = 12, 12_000

// testGroup is a RIB whose neighbors form one update group. The last is the source of groupTableSize routes.
type testGroup struct {
	*RIB
	t         *testing.T
	neighbors [groupMemberCount]*Neighbor
	sessions  [groupMemberCount]*testSession
	prefixes  []route.Prefix
}

func runWithGroup(t *testing.T, test func(*testGroup)) {
	synctest.Test(t, func(t *testing.T) {
		g := &testGroup{t: t, RIB: New(Options{Settings: testSettings, FIB: newMapFIB()}), prefixes: makePrefixes(0, groupTableSize)}
		defer g.Close()
		g.exporter.Limits.BatchSize, g.exporter.Limits.MaxWriteSize = groupTableSize/6, export.DefaultLimits.MinWriteSize
		g.SetPorts(makePorts(groupMemberCount))
		for index := range g.neighbors {
			g.neighbors[index] = g.AddNeighbor(makeNeighborConfig(index))
			parameters := SessionParameters{RouterID: g.neighbors[index].address, Families: bothFamilies, FourByteAS: true}
			g.sessions[index] = openSession(g.neighbors[index], parameters)
			defer func() { g.sessions[index].close() }()
		}
		path := makePath(groupMemberCount-1, 2)
		for chunk := range slices.Chunk(g.prefixes, 20) {
			path.communities = []uint32{uint32(chunk[0].High >> 40)}
			g.sessions[groupMemberCount-1].announce(t, path, chunk...)
		}
		waitUntilIdle()
		test(g)
	})
}

// winPrefixes gives the neighbor at index the best path of its own count prefixes, which are spread over the table.
func (g *testGroup) winPrefixes(index, count int) {
	g.sessions[index].announce(g.t, makePath(index, 1), g.listOwnPrefixes(index, count)...)
}

func (g *testGroup) listOwnPrefixes(index, count int) (own []route.Prefix) {
	for position := range count {
		own = append(own, g.prefixes[position*(groupTableSize/count)+index])
	}
	return own
}

// assertCounts reports the batches and the encoded prefixes of change, after which every neighbor must have its table.
func (g *testGroup) assertCounts(maxBatchCount, maxEncodedCount int, change func()) {
	g.t.Helper()
	batchCount, encodedCount := g.exporter.GetBatchCount(), g.exporter.GetEncodedPrefixCount()
	change()
	waitUntilIdle()
	for _, session := range g.sessions {
		session.receiver.setBlocked(false)
	}
	waitUntilIdle()
	if count := int(g.exporter.GetBatchCount() - batchCount); count > maxBatchCount {
		g.t.Errorf("the export took %d batches, expected at most %d", count, maxBatchCount)
	}
	if count := int(g.exporter.GetEncodedPrefixCount() - encodedCount); count > maxEncodedCount {
		g.t.Errorf("the export encoded %d prefixes, expected at most %d", count, maxEncodedCount)
	}
	for index, session := range g.sessions {
		assertEqualMaps(g.t, "the neighbor", session.receiver.getRoutes(), listAdvertised(g.neighbors[index]))
	}
}

// startTransfers restarts every session with a blocked neighbor that retains its routes. whileAbsent follows each close.
func (g *testGroup) startTransfers(whileAbsent func(index int)) {
	var streams [groupMemberCount]*Stream
	for index, session := range g.sessions {
		whileAbsent(index)
		waitUntilIdle()
		session.close()
	}
	waitUntilIdle()
	for index, session := range g.sessions {
		streams[index] = g.neighbors[index].Open(session.parameters)
	}
	for index, session := range g.sessions {
		session.receiver.setBlocked(true)
		g.sessions[index] = startSession(streams[index], session.receiver)
	}
	waitUntilIdle()
}

func TestOwnWithdrawalsLeaveTheTransferShared(t *testing.T) {
	const wonCount, winnerCount = 400, groupMemberCount - 1
	runWithGroup(t, func(g *testGroup) {
		g.assertCounts(export.PartCount+3*winnerCount, groupTableSize+wonCount*winnerCount, func() {
			g.startTransfers(func(int) {})
			for index := range winnerCount {
				g.winPrefixes(index, wonCount)
				waitUntilIdle()
			}
		})
	})
}

func TestBurstIsEncodedOnceForItsNewSources(t *testing.T) {
	const wonCount, winnerCount = 2 * export.MaxImmediateCount, groupMemberCount - 1
	runWithGroup(t, func(g *testGroup) {
		// A burst takes up to three publications, each with a shared and a private batch.
		g.assertCounts(6*winnerCount, wonCount*winnerCount, func() {
			for index := range winnerCount {
				g.winPrefixes(index, wonCount)
				waitUntilIdle()
			}
		})
	})
}

func TestTransfersAreSharedDespiteUrgentChangesOfEachMember(t *testing.T) {
	const wonCount = 20
	runWithGroup(t, func(g *testGroup) {
		for index := range groupMemberCount - 1 {
			g.winPrefixes(index, wonCount)
		}
		waitUntilIdle()
		// A repair is pending for the neighbors that have left before it, except for its previous source.
		g.assertCounts(export.PartCount+6*groupMemberCount, groupTableSize*3/2, func() {
			g.startTransfers(func(index int) { g.sessions[index].withdraw(g.t, g.listOwnPrefixes(index, wonCount)...) })
		})
	})
}
