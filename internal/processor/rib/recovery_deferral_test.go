package rib

import (
	"net/netip"
	"testing"

	"nsfr/internal/wire/route"
)

func TestDeferredRecoveryAdvertisesOnlyTheFullSelection(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 100)
		r.announce(1, prefixes...)
		r.switchOver()
		r.DeferAdvertisement(func(netip.Addr) bool { return true })
		r.announce(1, prefixes...)
		r.announce(0, prefixes[:50]...)
		r.assertSent(0, 0)
		assertEqual(t, "FIB change count", r.fib.changeCount, 0)

		r.SelectResolved(route.IPv4)
		r.assertSent(len(prefixes), 0)
		assertEqual(t, "source of a prefix with a better path", r.getSourceIndex(prefixes[0]), 0)
		assertEqual(t, "source of an unchanged prefix", r.getSourceIndex(prefixes[99]), 1)
	})
}

func TestDeferralSparesTheOtherSources(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		deferredPrefixes, otherPrefixes := makePrefixes(0, 30), makePrefixes(30, 70)
		r.announce(0, deferredPrefixes...)
		r.announce(1, otherPrefixes...)
		r.switchOver()
		r.DeferAdvertisement(func(neighbor netip.Addr) bool { return neighbor == r.neighbors[0].address })
		r.announce(0, deferredPrefixes...)
		r.announce(1, otherPrefixes...)
		r.assertSent(len(otherPrefixes), 0)
	})
}
