package rib

import (
	"slices"
	"testing"

	"nsfr/internal/wire/route"
)

// promoteWithLateInput crashes r and resumes every session on s, which lacks input of the neighbor lateIndex.
func (r *testRouter) promoteWithLateInput(s *testStandby, lateIndex int) *LateInput {
	waitUntilIdle()
	r.stop()
	waitUntilIdle()
	unconfirmed := slices.Concat(r.fib.batches[s.sequence:]...)
	s.advanceMirror(r)
	waitUntilIdle()
	late := s.neighbors[lateIndex].NewLateInput()
	promotion := Promotion{FIB: r.fib, Sequence: s.sequence, LateInputs: []*LateInput{late}, UnconfirmedChanges: unconfirmed}
	promotion.Resumed = map[*Stream][route.FamilyCount]Watermark{}
	for index, session := range r.sessions {
		promotion.Resumed[s.sessions[index].Stream] = session.receiver.watermarks
	}
	r.fib.changeCount = 0
	s.Promote(promotion)
	r.RIB, r.neighbors = s.RIB, s.neighbors
	for index, session := range r.sessions {
		session.receiver.announcementCount, session.receiver.withdrawalCount = 0, 0
		r.sessions[index] = startSession(s.sessions[index].Stream, session.receiver)
	}
	return late
}

func TestLateInputIsNotUndone(t *testing.T) {
	prefixes := makePrefixes(0, 10)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		removed, moved, changed, added := prefixes[0], prefixes[1], prefixes[2], makePrefixes(100, 1)[0]
		r.sessions[1].withdraw(t, removed)
		s.sessions[1].withdraw(t, removed)
		sendLateInput := func(session *testSession) {
			session.withdraw(t, removed, moved)
			session.announce(t, makePath(0, 1), added)
			path := makePath(0, 1)
			path.communities = []uint32{7}
			session.announce(t, path, changed)
		}
		sendLateInput(r.sessions[0])
		late := r.promoteWithLateInput(s, 0)
		r.assertSent(0, 0)
		assertEqual(t, "FIB change count", r.fib.changeCount, 0)

		sendLateInput(&s.sessions[0])
		late.Finish()
		assertEqual(t, "source of the removed prefix", r.getSourceIndex(removed), -1)
		assertEqual(t, "source of the moved prefix", r.getSourceIndex(moved), 1)
		assertEqual(t, "source of the added prefix", r.getSourceIndex(added), 0)
		assertEqual(t, "route count", len(r.sessions[2].receiver.getRoutes()), len(prefixes))
	})
}

func TestLateInputDelaysNoOtherNeighbor(t *testing.T) {
	prefixes := makePrefixes(0, 10)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		// The previous processor has not applied the first withdrawal, and the standby lacks the second.
		s.sessions[0].withdraw(t, prefixes[0])
		r.sessions[1].withdraw(t, prefixes[1])
		r.sessions[0].withdraw(t, prefixes[1])
		s.sessions[0].withdraw(t, prefixes[1])
		late := r.promoteWithLateInput(s, 1)
		r.assertSent(1, 0)
		assertEqual(t, "source of the first prefix", r.getSourceIndex(prefixes[0]), 1)

		// If the input does not explain a difference, the paths decide.
		late.Finish()
		r.assertSent(2, 0)
		assertEqual(t, "source of the second prefix", r.getSourceIndex(prefixes[1]), 1)
	})
}
