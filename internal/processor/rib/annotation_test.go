package rib

import (
	"testing"

	"nsfr/internal/wire/route"
)

const noExportCommunity = 0xffffff01

// switchOverWith is switchOver with an edit of each entry that is read back.
func (r *testRouter) switchOverWith(edit func(*route.Change)) {
	installed := r.beginSwitchover()
	for index := range installed {
		edit(&installed[index])
	}
	r.load(r.LoadInstalled, installed)
	r.FinishLoading()
	waitUntilIdle()
}

// switchOverWithOtherPaths is switchOver as if each entry had a second path on its own port.
func (r *testRouter) switchOverWithOtherPaths() {
	r.switchOverWith(func(change *route.Change) { change.Entry.Flags |= route.HasOtherPath })
}

// switchOverWithFingerprints is switchOver with the fingerprints that the cards keep.
func (r *testRouter) switchOverWithFingerprints() {
	fingerprints := map[route.Prefix]uint64{}
	for _, batch := range r.fib.getBatches() {
		for _, change := range batch {
			fingerprints[change.Prefix] = route.TruncateFingerprint(change.Fingerprint, route.StoredFingerprintBits)
		}
	}
	r.switchOverWith(func(change *route.Change) { change.Fingerprint = fingerprints[change.Prefix] })
}

func TestOnlyWithdrawalsThatMayHaveAReplacementAreHeld(t *testing.T) {
	for _, isResent := range []bool{false, true} {
		runWithRouter(t, func(t *testing.T, r *testRouter) {
			prefixes := makePrefixes(0, 2)
			r.announce(0, prefixes...)
			r.sessions[1].announce(t, makePath(0, 5), prefixes[1]) // It leads to the same port, and so is no backup.
			waitUntilIdle()
			r.switchOver()
			r.HoldWithdrawals(route.IPv4, true)
			if isResent {
				r.announce(0, prefixes...)
			}
			r.sessions[0].withdraw(t, prefixes...)
			waitUntilIdle()
			routes := r.sessions[2].receiver
			assertEqual(t, "withdrawal count", routes.withdrawalCount, 1)
			r.HoldWithdrawals(route.IPv4, false)
			waitUntilIdle()
			assertEqual(t, "withdrawal count after the release", routes.withdrawalCount, 2)
		})
	}
}

func TestResentRouteIsWithdrawnOnlyIfItsRejectionIsNew(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.SetSettings(nonstopSettings)
		prefixes, private := makePrefixes(0, 2), makePath(0, 1)
		private.communities = []uint32{noExportCommunity}
		r.announce(0, prefixes[0])
		r.sessions[0].announce(t, private, prefixes[1])
		waitUntilIdle()
		r.switchOverWithFingerprints()
		r.sessions[0].announce(t, private, prefixes...)
		r.assertSent(0, 1)
	})
}

func TestResentRouteDiffersInAnyBitOfItsFingerprint(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.SetSettings(nonstopSettings)
		prefixes, private := makePrefixes(0, 1), makePath(0, 1)
		private.communities = []uint32{noExportCommunity}
		r.sessions[0].announce(t, private, prefixes...)
		waitUntilIdle()
		fingerprint := route.TruncateFingerprint(r.fib.getBatches()[0][0].Fingerprint, route.StoredFingerprintBits)
		r.announce(0, prefixes...)
		waitUntilIdle()
		r.switchOverWith(func(change *route.Change) { change.Fingerprint = fingerprint ^ 1<<(route.StoredFingerprintBits-1) })
		r.sessions[0].announce(t, private, prefixes...)
		r.assertSent(0, 1)
	})
}

func TestUnsentWithdrawalOfAnUnresolvedEntryFollowsItsRoute(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.SetSettings(nonstopSettings)
		prefixes, private := makePrefixes(0, 1), makePath(0, 1)
		private.communities = []uint32{noExportCommunity}
		r.sessions[0].announce(t, private, prefixes...)
		waitUntilIdle()
		r.switchOverWithFingerprints()
		r.repeatWithdrawals(0, prefixes...)
		r.assertSent(0, 0)
		r.sessions[0].announce(t, private, prefixes...)
		r.assertSent(0, 1)
	})
}

func TestChangedPathLosesItsPin(t *testing.T) {
	for _, isResolved := range []bool{false, true} {
		runWithRouter(t, func(t *testing.T, r *testRouter) {
			r.SetSettings(nonstopSettings)
			prefixes := makePrefixes(0, 3)
			unchanged, early, late := prefixes[0], prefixes[1], prefixes[2]
			r.announce(1, prefixes...)
			r.switchOverWithFingerprints()
			r.announce(0, unchanged, early)
			r.announce(1, unchanged)
			if isResolved {
				r.announce(1, early, late)
			}
			r.sessions[1].announce(t, makePath(1, 5), early, late)
			assertEqual(t, "source before the better path arrives", r.getSourceIndex(late), 1)
			r.announce(0, late)
			sources := [...]int{r.getSourceIndex(unchanged), r.getSourceIndex(early), r.getSourceIndex(late)}
			assertEqual(t, "sources", sources, [...]int{1, 0, 0})
		})
	}
}
