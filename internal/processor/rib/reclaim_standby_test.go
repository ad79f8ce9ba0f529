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
