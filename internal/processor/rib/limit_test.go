package rib

import (
	"testing"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func TestChurnOfLargeAttributesCostsBoundedMemory(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const setCount, roundCount, communityCount, maxGrowthBytes = 16000, 1000, 15000, 16 << 20
		path := makePath(0, 1)
		for index := range setCount {
			path.med = uint32(index)
			r.sessions[0].announce(t, path, makePrefix(route.IPv4, index))
		}
		waitUntilIdle()
		initialBytes := r.GetTableBytes()
		path.communities = make([]uint32, communityCount)
		for round := range roundCount {
			path.med = uint32(round)
			block := path.getAttributes().Append(nil, true)
			r.sessions[0].importUpdates(t, bgp.AppendAnnouncements(nil, r.neighbors[0].address, block, makePrefixes(0, 1), bgp.MaxExtendedMessageLength))
			waitUntilIdle()
		}
		if growth := r.GetTableBytes() - initialBytes; growth > maxGrowthBytes {
			t.Errorf("the churn of one prefix grew the tables by %d bytes, expected at most %d", growth, maxGrowthBytes)
		}
	})
}

func TestAttributesThatPolicyCouldOverflowAreRejected(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		path, prefixes := makePath(0, 1), makePrefixes(0, 1)
		path.communities = make([]uint32, 16360)
		block := path.getAttributes().Append(nil, true)
		r.sessions[0].importUpdates(t, bgp.AppendAnnouncements(nil, r.neighbors[0].address, block, prefixes, bgp.MaxExtendedMessageLength))
		waitUntilIdle()
		found, _ := r.LookupExact(prefixes[0])
		assertEqual(t, "reason", found.Paths[0].Reason, ReasonAttributeSize)
	})
}

func TestMaximumPrefixesBoundsRoutesOfRepeatedRestarts(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const limit = 10
		config := makeNeighborConfig(0)
		config.MaximumPrefixes = limit
		r.neighbors[0].Reconfigure(config)
		for restart := range 2 {
			r.announce(0, makePrefixes(restart*limit, limit)...)
			r.neighbors[0].MarkStale(route.IPv4)
		}
		r.announce(0, makePrefixes(0, limit/2)...)
		assertNotification(t, r.sessions[0].Import(makeUpdate(makePrefix(route.IPv4, 2*limit), nil)), bgp.MaximumPrefixesReached)
	})
}

func TestWithdrawalsOfNewPrefixesWaitForSelection(t *testing.T) {
	const runCount, runLength = 12, 50000
	r := New(Options{Settings: testSettings, FIB: newMapFIB()})
	defer r.Close()
	stream := r.AddNeighbor(makeNeighborConfig(0)).Open(SessionParameters{Families: bothFamilies, FourByteAS: true})
	var prefixCount int
	finished := make(chan struct{})
	r.runBetweenBatches(func() { // It stands for a slow pass.
		go func() {
			defer close(finished)
			for run := range runCount {
				if err := stream.Import(bgp.AppendWithdrawals(nil, makePrefixes(run*runLength, runLength), bgp.MaxMessageLength)); err != nil {
					t.Errorf("Import: %v", err)
				}
			}
		}()
		select {
		case <-finished:
		case <-time.After(time.Second):
		}
		prefixCount = r.GetCounters(route.IPv4).Prefixes
	})
	<-finished
	if limit := maxWithdrawalsPerPass + runLength; prefixCount > limit {
		t.Errorf("withdrawals took %d prefix IDs during one pass, expected at most %d", prefixCount, limit)
	}
}
