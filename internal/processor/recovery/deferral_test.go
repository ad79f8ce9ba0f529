package recovery

import "testing"

func TestDeferredEndOfRIBWaitsForEveryNeighborThatIsNotRestarting(t *testing.T) {
	f := newFixture(t, 2)
	f.machine.DeferAdvertisement()
	f.neighbors[0].Restarting = true
	f.neighbors[0].UnresolvedCount, f.neighbors[1].UnresolvedCount = 0, 0
	f.assertStep(1, Actions{HoldWithdrawals: true})
	f.neighbors[1].Finished = true
	f.assertStep(2, Actions{SelectAll: true, EndOfRIB: sources{0, 1}})
}
