package rib

import (
	"testing"

	"nsfr/internal/wire/route"
)

func TestQueryIsAnsweredOnlyOnceItsPrefixIsResolved(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const absentCount = 1000 // Enough for a reclamation of unused prefix IDs.
		prefixes := makePrefixes(0, 2+absentCount)
		own, unresolved, querier := prefixes[0], prefixes[1], 2
		answerQueries := func() {
			waitUntilIdle()
			r.neighbors[querier].AnswerQueries(route.IPv4)
		}
		r.announce(querier, own)
		r.announce(0, unresolved)
		r.switchOver()
		r.HoldWithdrawals(route.IPv4, true)
		answerQueries()
		r.neighbors[querier].QueryUnresolved(route.IPv4)
		r.assertSent(0, 1)

		r.sessions[querier].withdraw(t, prefixes[1:]...)
		answerQueries()
		r.assertSent(0, 1+absentCount)
		r.announce(0, unresolved)
		answerQueries()
		r.assertSent(1, 1+absentCount)
	})
}
