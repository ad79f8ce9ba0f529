package rib

import (
	"testing"

	"nsfr/internal/wire/route"
)

// occupyEncodeSlots stands for other streams that encode until release.
func (r *testRouter) occupyEncodeSlots() (release func()) {
	count := 0
	for r.exporter.EncodeSlots.TryAcquire() {
		count++
	}
	return func() {
		for range count {
			r.exporter.EncodeSlots.Release()
		}
	}
}

func TestWithdrawalWaitsForNoEncodeSlot(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, customerPrefixes...)
		r.assertSent(len(customerPrefixes), 0)
		r.exporter.Limits.SmallBatchSize = 0
		release := r.occupyEncodeSlots()
		r.announce(0, makePrefix(route.IPv6, 0))
		r.announce(0, transitPrefixes...)
		r.assertSent(len(customerPrefixes), 0)
		r.sessions[0].withdraw(t, customerPrefixes[0], transitPrefixes[0])
		r.assertSent(len(customerPrefixes), 1)
		release()
		r.assertSent(len(customerPrefixes)+len(transitPrefixes), 1)
	})
}

func TestSmallBatchWaitsForNoEncodeSlot(t *testing.T) {
	runWithRouter(t, func(_ *testing.T, r *testRouter) {
		defer r.occupyEncodeSlots()()
		r.announce(0, customerPrefixes[0])
		r.assertSent(1, 0)
	})
}
