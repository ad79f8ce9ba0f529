package rib

import (
	"testing"

	"nsfr/internal/wire/route"
)

func TestStandbyWithoutAnActiveProcessorLeavesReclamationUntilAfterItsPromotion(t *testing.T) {
	prefixes := makePrefixes(0, 1000)
	for _, hasEpochEnded := range []bool{false, true} {
		runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
			epochEnd := make(chan struct{})
			s.SetFollowedEpochEnd(epochEnd)
			expectedCount := 0
			if hasEpochEnded {
				close(epochEnd)
				expectedCount = len(prefixes)
			}
			for index := range 2 {
				r.sessions[index].withdraw(t, prefixes...)
				s.sessions[index].withdraw(t, prefixes...)
			}
			waitUntilIdle()
			s.advanceMirror(r)
			s.TrimJournal(s.sequence)
			waitUntilIdle()
			assertEqual(t, "prefix ID count of the standby", s.tables[route.IPv4].index.Len(), expectedCount)
			r.promote(s)
			waitUntilIdle()
			assertEqual(t, "prefix ID count after the promotion", s.tables[route.IPv4].index.Len(), 0)
		})
	}
}

func TestStandbyKeepsRoomForTheRecordsOfAPromotion(t *testing.T) {
	const stepSize = promotionRecordCount / 2
	runWithStandby(t, makePrefixes(0, 1), func(t *testing.T, _ *testRouter, s *testStandby) {
		path, records := makePath(0, 1), &s.tables[route.IPv4].attributes
		for index, prefix := range makePrefixes(0, 8*stepSize) {
			path.communities = []uint32{uint32(index)}
			s.sessions[0].announce(t, path, prefix)
			if count := index + 1; count%stepSize == 0 && count >= promotionRecordCount {
				waitUntilIdle()
				assertAtMost(t, "count of announced sets", count, records.Len())
				assertEqual(t, "result of Reserve", records.Reserve(promotionRecordCount), false)
			}
		}
	})
}
