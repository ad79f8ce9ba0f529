package rib

import (
	"testing"

	"nsfr/internal/wire/route"
)

func TestAnswerDoesNotOverrideTheHold(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefix, other := makePrefix(route.IPv4, 0), makePrefix(route.IPv4, 1)
		r.announce(0, prefix)
		r.announce(1, prefix)
		r.switchOver()
		r.HoldWithdrawals(route.IPv4, true)
		r.neighbors[2].AnswerQueries(route.IPv4)
		r.sessions[2].receiver.setBlocked(true)
		r.announce(0, other) // Its write keeps the stream from reading the next changes.
		r.sessions[2].withdraw(t, prefix)
		r.announce(2, prefix)
		r.sessions[0].withdraw(t, prefix)
		assertEqual(t, "source", r.getSourceIndex(prefix), 2)
		r.neighbors[2].AnswerQueries(route.IPv4)
		r.sessions[2].receiver.setBlocked(false)
		r.assertSent(1, 0)
	})
}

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
