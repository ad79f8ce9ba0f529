package rib

import (
	"testing"

	"nsfr/internal/wire/route"
)

// occupyEncodeSlots stands for other streams that encode until release.
func (r *testRouter) occupyEncodeSlots() (release func()) {
	count := 0
	for r.exporter.encodeSlots.tryAcquire() {
		count++
	}
	return func() {
		for range count {
			r.exporter.encodeSlots.release()
		}
	}
}

func TestWithdrawalWaitsForNoEncodeSlot(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		r.announce(0, customerPrefixes...)
		r.assertSent(len(customerPrefixes), 0)
		r.exporter.limits.smallBatchSize = 0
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

func TestInterruptedWaiterKeepsItsTurn(t *testing.T) {
	runWithRouter(t, func(t *testing.T, _ *testRouter) {
		var slots encodeSlots
		wake, served := make(chan struct{}), make(chan uint64, 2)
		for ticket, wake := range []chan struct{}{wake, nil} {
			go func() {
				for isGranted := false; !isGranted; {
					isGranted = slots.acquire(uint64(ticket), wake, nil)
				}
				served <- uint64(ticket)
				slots.release()
			}()
		}
		waitUntilIdle()
		wake <- struct{}{}
		waitUntilIdle()
		slots.release()
		assertEqual(t, "first ticket", <-served, 0)
		assertEqual(t, "second ticket", <-served, 1)
	})
}
