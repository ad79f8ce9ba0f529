package rib

import (
	"testing"
	"testing/synctest"

	"nsfr/internal/wire/route"
)

func TestLateEntryOutlastsAWorsePathAndFollowsItsBackup(t *testing.T) {
	runWithStandby(t, makePrefixes(0, 1), func(t *testing.T, r *testRouter, s *testStandby) {
		added := makePrefixes(100, 1)[0]
		getBackup := func() route.PortID { return r.fib.getEntries()[added].Backup }
		r.announce(0, added)
		late := r.promoteWithLateInput(s, 0)

		s.sessions[1].announce(t, makePath(1, 5), added)
		assertEqual(t, "source beside a worse path", r.getSourceIndex(added), 0)
		assertEqual(t, "backup port", getBackup(), route.FirstPort+1)
		s.sessions[1].withdraw(t, added)
		assertEqual(t, "source after the withdrawal of that path", r.getSourceIndex(added), 0)
		assertEqual(t, "backup port after that withdrawal", getBackup(), route.NoPort)
		r.assertSent(0, 0)

		late.Finish()
		assertEqual(t, "source if the input lacks the path", r.getSourceIndex(added), -1)
		r.assertSent(0, 1)
	})
}

// The standby's selection equals the mirror, so only the FIB changes show the late input.
func TestReplacedLatePathDoesNotReturn(t *testing.T) {
	prefixes := makePrefixes(0, 1)
	runWithStandby(t, makePrefixes(100, 1), func(t *testing.T, r *testRouter, s *testStandby) {
		announce := func(index, length int, sessions ...*testSession) {
			for _, session := range sessions {
				session.announce(t, makePath(index, length), prefixes...)
			}
			waitUntilIdle()
		}
		announce(0, 3, r.sessions[0], &s.sessions[0])
		s.advanceMirror(r)
		announce(0, 4, r.sessions[0])
		announce(1, 1, r.sessions[1], &s.sessions[1])
		late := r.promoteWithLateInput(s, 0)

		s.sessions[1].withdraw(t, prefixes...)
		r.assertSent(0, 0)
		assertEqual(t, "port before the late input", r.fib.getEntries()[prefixes[0]].Port, route.FirstPort)

		s.sessions[0].withdraw(t, prefixes...)
		late.Finish()
		r.assertSent(0, 1)
		assertEqual(t, "source after the late input", r.getSourceIndex(prefixes[0]), -1)
	})
}

// promoteWithWorsenedLatePath returns after a takeover before which the late neighbor 0 has lost moved to neighbor 1.
// It has withdrawn its path, or with isBackup has replaced it with a longer one.
func (r *testRouter) promoteWithWorsenedLatePath(t *testing.T, s *testStandby, moved route.Prefix, isBackup bool) *LateInput {
	if isBackup {
		r.sessions[0].announce(t, makePath(0, 5), moved)
	} else {
		r.sessions[0].withdraw(t, moved)
	}
	return r.promoteWithLateInput(s, 0)
}

func TestWithdrawalDoesNotAwaitAnAbsentLatePath(t *testing.T) {
	prefixes := makePrefixes(0, 1)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		defer r.promoteWithWorsenedLatePath(t, s, prefixes[0], false).Finish()
		r.assertSent(0, 0)
		s.sessions[1].withdraw(t, prefixes...)
		r.assertSent(0, 1)
		assertEqual(t, "source", r.getSourceIndex(prefixes[0]), -1)
	})
}

func TestExpiryDoesNotSelectAReplacedLatePath(t *testing.T) {
	prefixes := makePrefixes(0, 1)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		late := r.promoteWithWorsenedLatePath(t, s, prefixes[0], true)
		s.neighbors[1].MarkStale(route.IPv4)
		s.neighbors[1].MarkExpired(route.IPv4)
		s.neighbors[1].SweepStale(route.IPv4)
		r.assertSent(0, 1)

		s.sessions[0].announce(t, makePath(0, 5), prefixes...)
		late.Finish()
		r.assertSent(1, 1)
	})
}

func TestThirdPathDoesNotReplaceALateBackup(t *testing.T) {
	prefixes := makePrefixes(0, 1)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		defer r.promoteWithWorsenedLatePath(t, s, prefixes[0], true).Finish()
		s.sessions[1].withdraw(t, prefixes...)
		for _, pathLength := range []int{7, 8} {
			waitUntilIdle()
			s.sessions[2].announce(t, makePath(2, pathLength), prefixes...)
		}
		waitUntilIdle()
		assertEqual(t, "port", r.fib.getEntries()[prefixes[0]].Port, route.FirstPort)
	})
}

func TestAbandonedLateInputKeepsOnlyItsOwnEntries(t *testing.T) {
	prefixes := makePrefixes(0, 1)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		moved, added := prefixes[0], makePrefixes(100, 1)[0]
		r.announce(0, added)
		late := r.promoteWithWorsenedLatePath(t, s, moved, true)
		s.sessions[1].withdraw(t, moved)
		r.assertSent(0, 0)
		assertEqual(t, "port of the frozen prefix", r.fib.getEntries()[moved].Port, route.FirstPort)

		late.Abandon()
		r.assertSent(0, 1)
		assertEqual(t, "source of the released prefix", r.getSourceIndex(moved), -1)
		assertEqual(t, "source of the entry without a path", r.getSourceIndex(added), 0)
		late.Finish()
		assertEqual(t, "its source after the sweep", r.getSourceIndex(added), -1)
	})
}

func TestPrefixesOfLostInputAreReleasedWhenResent(t *testing.T) {
	prefixes := makePrefixes(0, 2)
	runWithStandby(t, prefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		resent, withdrawn := prefixes[0], prefixes[1]
		r.sessions[0].withdraw(t, prefixes...)
		s.neighbors[0].MarkStale(route.IPv4)
		late := r.promoteWithLateInput(s, 0)
		defer late.Finish()
		s.sessions[0].announce(t, makePath(0, 1), resent)
		late.FinishExcept(route.NewFamilySet(route.IPv4))
		assertEqual(t, "source of the resent prefix", r.getSourceIndex(resent), 0)
		assertEqual(t, "source of the withdrawn prefix", r.getSourceIndex(withdrawn), 1)
	})
}

// A neighbor whose table transfer ends meanwhile lacks the frozen route, so the next standby must not take it for advertised.
func TestNextStandbyGetsAFrozenRouteAsUnknown(t *testing.T) {
	runWithStandby(t, makePrefixes(0, 1), func(t *testing.T, r *testRouter, s *testStandby) {
		added := makePrefixes(100, 1)[0]
		r.announce(0, added)
		late := r.promoteWithLateInput(s, 0)
		defer late.Finish()
		synctest.Wait() // The first reclamation would free the mirror's fingerprints.
		isUnknown := map[route.Prefix]bool{}
		_, batches := r.CopyInstalled()
		for batch := range batches {
			for _, change := range batch {
				isUnknown[change.Prefix] = change.Fingerprint == 0
			}
		}
		assertEqual(t, "the frozen route is unknown", isUnknown[added], true)
		assertEqual(t, "the other route is unknown", isUnknown[makePrefixes(0, 1)[0]], false)
	})
}
