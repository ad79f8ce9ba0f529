package rib

import (
	"fmt"
	"testing"

	"nsfr/internal/processor/policy"
	"nsfr/internal/wire/route"
)

func TestEndOfRIBFollowsPostponedRepairs(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 20_000)
		r.announce(0, prefixes...) // Its transfer takes far fewer bytes than the repairs, and ends first.
		r.announceWithDistinctAttributes(1, prefixes, len(prefixes))
		steps := blockReselector(t.Context(), r.RIB)
		receiver := r.openBlocked(2)
		r.sessions[2].AllowEndOfRIB(route.IPv4)
		waitUntilIdle()
		r.sessions[0].withdraw(t, prefixes...)
		waitUntilIdle()
		receiver.onAnnouncement = func(route.Prefix) { receiver.setBlocked(receiver.announcementCount >= 3000) }
		receiver.setBlocked(false)
		waitUntilIdle() // The transfer gets its share after MaxPrecedenceTime.
		receiver.onAnnouncement = func(route.Prefix) { receiver.setBlocked(receiver.announcementCount >= 15_000) }
		receiver.setBlocked(false)
		waitUntilIdle()
		receiver.onAnnouncement = nil
		commitPolicies(r.neighbors, policy.AcceptAll, policy.AcceptAll, compileTagPolicy(1))
		receiver.setBlocked(false)
		waitUntilIdle()
		steps.setBlocked(false)
		waitUntilIdle()
		assertEqual(t, "route counts at End-of-RIB", fmt.Sprint(receiver.countAtEndOfRIB), fmt.Sprint([]int{len(prefixes)}))
	})
}
