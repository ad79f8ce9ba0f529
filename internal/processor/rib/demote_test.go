package rib

import (
	"testing"

	"nsfr/internal/wire/route"
)

func TestDemotionEndsTheWaitForLateInput(t *testing.T) {
	prefixes := makePrefixes(0, 10)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		getSelectedSource := func() route.SourceID {
			waitUntilIdle()
			id, _ := r.tables[route.IPv4].index.Find(prefixes[0])
			return r.tables[route.IPv4].states.At(id).entry.Source
		}
		r.sessions[0].withdraw(t, prefixes[0])
		r.promoteWithLateInput(s, 1)
		assertEqual(t, "source before the demotion", getSelectedSource(), r.neighbors[1].source)
		r.Demote()
		assertEqual(t, "source after the demotion", getSelectedSource(), r.neighbors[0].source)
	})
}
