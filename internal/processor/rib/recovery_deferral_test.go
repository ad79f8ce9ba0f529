package rib

import (
	"testing"

	"nsfr/internal/wire/route"
)

func TestDeferredRecoveryAdvertisesOnlyTheFullSelection(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefixes := makePrefixes(0, 100)
		r.announce(1, prefixes...)
		r.switchOver()
		r.DeferAdvertisement()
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
