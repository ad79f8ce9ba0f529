package rib

import (
	"testing"
	"testing/synctest"

	"nsfr/internal/wire/route"
)

func TestUnpackedFeedWaitsForGrouping(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const prefixCount = 3 * importBatchSize
		getReceivedCount := func(index int) int { return r.neighbors[index].GetCounters().Families[route.IPv4].Received }
		var unpacked []byte
		for _, prefix := range makePrefixes(0, prefixCount) {
			unpacked = testPath{port: makeNeighborConfig(0).Port}.appendUpdates(unpacked, true, []route.Prefix{prefix})
		}
		go r.WaitForPrefixes([...]int{1_000_000, 0})
		synctest.Wait()
		go r.sessions[0].importUpdates(t, unpacked)
		r.sessions[1].announce(t, testPath{port: makeNeighborConfig(1).Port}, makePrefixes(0, prefixCount)...)
		synctest.Wait()
		assertEqual(t, "routes of the packed feed", getReceivedCount(1), prefixCount)
		assertEqual(t, "routes of the unpacked feed", getReceivedCount(0), importBatchSize)
		waitUntilIdle()
		assertEqual(t, "routes of the unpacked feed after the timeout", getReceivedCount(0), prefixCount)
	})
}
