package recovery

import (
	"testing"
	"time"
)

func TestDeferredEndOfRIBWaitsForEveryNeighborThatIsNotRestarting(t *testing.T) {
	f := newFixture(t, 2)
	f.machine.DeferAdvertisement()
	f.neighbors[0].Restarting = true
	f.neighbors[0].UnresolvedCount, f.neighbors[1].UnresolvedCount = 0, 0
	f.assertStep(1, Actions{HoldWithdrawals: true})
	f.neighbors[1].Finished = true
	f.assertStep(2, Actions{SelectAll: true, EndOfRIB: sources{0, 1}})
}

func TestDeferredSelectionLeavesTimeForTheAdvertisement(t *testing.T) {
	for routesPerSecond, expected := range map[int]time.Duration{0: maxStallTimeout, 1000: time.Minute} {
		now := time.Now()
		startTime, machine := now, NewMachine(now, 2*time.Minute, []Pending{{Source: 2, Deadline: now.Add(2 * time.Minute)}})
		machine.DeferAdvertisement()
		neighbor := Observation{Source: 2, Established: routesPerSecond > 0, SendsEndOfRIB: true, UnresolvedCount: 1}
		for ; !machine.Step(now, []Observation{neighbor}).SelectAll; now = now.Add(time.Second) {
			neighbor.ReceivedCount += routesPerSecond
		}
		if now.Sub(startTime) != expected {
			t.Errorf("at %d routes a second the selection runs after %v, expected %v", routesPerSecond, now.Sub(startTime), expected)
		}
	}
}
