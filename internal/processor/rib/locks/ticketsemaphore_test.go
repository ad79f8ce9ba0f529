package locks

import (
	"testing"
	"testing/synctest"

	"nsfr/internal/testutil"
)

func TestInterruptedWaiterKeepsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slots TicketSemaphore
		wake, served := make(chan struct{}), make(chan uint64, 2)
		for ticket, wake := range []chan struct{}{wake, nil} {
			go func() {
				for isGranted := false; !isGranted; {
					isGranted = slots.Acquire(uint64(ticket), wake, nil)
				}
				served <- uint64(ticket)
				slots.Release()
			}()
		}
		synctest.Wait()
		wake <- struct{}{}
		synctest.Wait()
		slots.Release()
		testutil.AssertEqual(t, "first ticket", <-served, 0)
		testutil.AssertEqual(t, "second ticket", <-served, 1)
	})
}
