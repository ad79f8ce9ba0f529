package runner

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/wait"
)

// This file times a takeover from outside. Each emulated neighbor of the router withdraws one marker directly before the fault and
// announces another directly after it. The router has recovered when its cards, its emulated neighbors and its BGP peers on this
// machine reflect the changes. Cards and peers are polled, so the time is an upper bound.

const markerPollInterval = 10 * time.Millisecond

// markerState is the expected state of some markers.
type markerState struct {
	router  *Router
	markers []*marker
	// isToggled is false for the state between takeovers.
	isToggled bool
}

func (s markerState) isAnnounced(queried *marker) bool {
	return queried.changesBeforeFault != s.isToggled
}

// observeTakeover calls fail, which records and causes the loss of the active processor, and times the recovery in the
// background. It times none while the markers of an earlier fault are still in transit, and the checker counts those.
func (i *injection) observeTakeover(fail func() error) error {
	router := i.router
	if len(router.markers.all) == 0 || !router.markers.observing.TryLock() {
		return fail()
	}
	state := markerState{router: router, isToggled: true,
		markers: slices.DeleteFunc(slices.Clone(router.markers.all), router.isMarkerBlocked)}
	state.expectAtNeighbors()
	state.apply(true)
	err := fail()
	state.apply(false)
	// Without a marker every observer would report a recovery at once.
	start, isObservable := i.start, err == nil && !router.IsOutOfService() && len(state.markers) > 0
	i.lab.runInBackground(func(ctx context.Context) error {
		defer router.markers.observing.Unlock()
		if isObservable {
			state.recordRecovery(ctx, start)
		}
		state.isToggled = false
		state.expectAtNeighbors()
		state.apply(true)
		state.apply(false)
		// A timeout here is caused by a later fault, whose effect the checker judges.
		_, _ = state.waitUntilReflected(ctx)
		return nil
	})
	return err
}

// isMarkerBlocked reports whether a policy or a lasting fault keeps a marker from the router.
func (r *Router) isMarkerBlocked(queried *marker) bool {
	return !queried.isInstalled || !r.expectsNeighbor(r.Neighbors[queried.position])
}

func (r *Router) expectsNeighbor(neighbor *topology.Neighbor) bool {
	return r.expectsSession(Port{Name: neighbor.Port, Card: neighbor.Card, Neighbor: neighbor})
}

// recordRecovery records the time until the timeout if the markers do not arrive.
func (s markerState) recordRecovery(ctx context.Context, start time.Time) {
	lab, name := s.router.lab, s.router.Name
	reachedAt, err := s.waitUntilReflected(ctx)
	if ctx.Err() != nil {
		return
	}
	if err != nil {
		lab.Logf("%s: no recovery was observed: %v", name, err)
		reachedAt = observedTimes{neighbors: time.Now()}
	}
	cards, neighbors := getSecondsBetween(start, reachedAt.cards), getSecondsBetween(start, reachedAt.neighbors)
	peers := getSecondsBetween(start, reachedAt.peers)
	lab.Recorder.Add(&record.Record{Measurements: []record.Measurement{
		{Name: record.ObservedRecoveryTime, Router: name, Time: record.TimeOf(start), Value: max(cards, neighbors, peers)},
		{Name: record.LocalRecoveryTime, Router: name, Time: record.TimeOf(start), Value: max(cards, neighbors)},
	}})
	lab.Logf("%s: markers reached the cards after %.3f s, the emulated neighbors after %.3f s and the other routers after %.3f s",
		name, cards, neighbors, peers)
}

// getSecondsBetween returns 0 for a zero end.
func getSecondsBetween(start, end time.Time) float64 { return max(0, end.Sub(start).Seconds()) }

// apply sends the markers that change before a fault, or the others.
func (s markerState) apply(changesBeforeFault bool) {
	var changes []emulator.MarkerChange
	for _, changed := range s.markers {
		if changed.changesBeforeFault == changesBeforeFault {
			changes = append(changes, emulator.MarkerChange{Position: changed.position, Index: changed.index,
				IsAnnounced: s.isAnnounced(changed)})
		}
	}
	s.router.GetChurner().SetMarkers(changes)
}

func (s markerState) expectAtNeighbors() {
	for _, speaker := range s.router.Speakers {
		var expected []emulator.ExpectedRoute
		for _, watched := range s.markers {
			if watched.receivers[speaker] {
				expected = append(expected, emulator.ExpectedRoute{Index: watched.index, IsHeld: s.isAnnounced(watched)})
			}
		}
		speaker.ExpectRoutes(expected)
	}
}

// observedTimes has the time at which the last observer of each kind reflected the markers.
type observedTimes struct {
	cards, neighbors, peers time.Time
}

func getLater(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}

// waitUntilReflected waits for at most the grace period. It omits the observers that a lasting fault disables.
func (s markerState) waitUntilReflected(ctx context.Context) (reachedAt observedTimes, err error) {
	router := s.router
	ctx, cancel := context.WithTimeout(ctx, router.lab.Topology.GracePeriod)
	defer cancel()
	var mutex sync.Mutex
	var group errgroup.Group
	startObserver := func(latest *time.Time, observe func() (time.Time, error)) {
		group.Go(func() error {
			instant, err := observe()
			mutex.Lock()
			defer mutex.Unlock()
			*latest = getLater(*latest, instant)
			return err
		})
	}
	for position, speaker := range router.Speakers {
		if router.expectsNeighbor(router.Neighbors[position]) {
			startObserver(&reachedAt.neighbors, func() (time.Time, error) { return speaker.WaitForExpectedRoutes(ctx) })
		}
	}
	for slot := range router.Config.Chassis.CardCount {
		if !router.isCardDisabled(slot) {
			startObserver(&reachedAt.cards, func() (time.Time, error) { return s.waitForCard(ctx, slot) })
		}
	}
	for _, watched := range s.markers {
		for _, link := range watched.receivingLinks {
			if router.lab.isLinkUsable(link) {
				startObserver(&reachedAt.peers, func() (time.Time, error) { return s.waitForPeer(ctx, link, watched) })
			}
		}
	}
	err = group.Wait()
	return reachedAt, err
}

// waitForCard polls one marker that differs, and looks up all of them only when that one matches.
func (s markerState) waitForCard(ctx context.Context, slot int) (time.Time, error) {
	polled := s.markers[max(0, len(s.markers)-1):]
	err := wait.Poll(ctx, markerPollInterval, func() error {
		for _, markers := range [][]*marker{polled, s.markers} {
			entries, err := s.router.lookupMarkers(ctx, slot, markers)
			if err != nil {
				return err
			}
			for position, queried := range markers {
				isInstalled := entries[position].Prefix == queried.prefix
				if isInstalled != s.isAnnounced(queried) || isInstalled && entries[position].Stale {
					polled = markers[position : position+1]
					return fmt.Errorf("card %d has %+v for the marker %s", slot, entries[position], queried.prefix)
				}
			}
		}
		return nil
	})
	return time.Now(), err
}

func (s markerState) waitForPeer(ctx context.Context, link *topology.Link, watched *marker) (time.Time, error) {
	err := wait.Poll(ctx, markerPollInterval, func() error {
		isHeld, err := s.router.hasPeerReceived(ctx, link, watched)
		if err == nil && isHeld != s.isAnnounced(watched) {
			_, far := link.GetEnds(s.router.Router)
			return fmt.Errorf("%s does not reflect the marker %s", far.Router.Name, watched.prefix)
		}
		return err
	})
	return time.Now(), err
}
