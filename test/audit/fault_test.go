//go:build audit

package audit

import (
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

// allow declares an effect of a fault on the neighbors in set.
func (s *step) allow(set neighborSet, change func(*allowance)) {
	for index := range s.record.Allowances {
		if set.contains(index) {
			change(&s.record.Allowances[index])
		}
	}
}

func (s *step) allowReset(set neighborSet, start time.Duration) {
	s.allow(set, func(a *allowance) {
		a.ResetTime, a.RerouteTime, a.ExportChangeTime = min(a.ResetTime, start), min(a.RerouteTime, start), min(a.ExportChangeTime, start)
	})
}

func (s *step) allowLinkFailure(set neighborSet, start time.Duration) {
	s.allowReset(set, start)
	s.allow(set, func(a *allowance) { a.LinkFailureTime = min(a.LinkFailureTime, start) })
}

// expectExpiry requires the routes of set to last until deadline and no longer.
func (s *step) expectExpiry(set neighborSet, deadline time.Duration) {
	s.allow(set, func(a *allowance) { a.RerouteTime, a.ExpiryTime = deadline, deadline })
}

// pickCards returns count random cards and allows their links to fail.
func (s *step) pickCards(count int) (cards []process) {
	for _, slot := range rand.Perm(cardCount)[:count] {
		cards = append(cards, s.allowCardFailure(slot))
	}
	return cards
}

func (s *step) allowCardFailure(slot int) (card process) {
	for neighbor := slot; neighbor < *neighborCount; neighbor += cardCount {
		s.allowLinkFailure(makeSet(neighbor), getTime())
	}
	return firstCard + process(slot)
}

// failActive calls fail once the standby is synchronized, and returns when the
// neighbors have lost their connections. Some routes vanish during the outage.
func (s *step) failActive(fail func(active process)) {
	if !s.record.IsQuiet {
		for _, neighbor := range s.speakers {
			neighbor.omitRoutes()
		}
	}
	active, status := s.waitForStandby(s.T)
	s.allow(allNeighbors, func(a *allowance) { a.ConnectionLossCount++ })
	s.record.FaultTime = getTime()
	fail(active)
	s.Logf("%s failed at %s with %d markers owed", active, roundTime(s.record.FaultTime), len(status.Recovery.Owed))
	waitUntil(s.T, "the old connections have closed", func() bool {
		return !slices.ContainsFunc(s.speakers, func(neighbor *speaker) bool { return neighbor.isEstablishedSince(s.record.FaultTime) })
	})
}

// restartProcesses kills the processes and calls whileDead before they restart.
func (s *step) restartProcesses(whileDead func(), processes ...process) {
	s.holdProcesses(s.T, processes...)
	start := getTime()
	if whileDead(); slices.Min(processes) < firstCard {
		s.record.StandbyAbsences = append(s.record.StandbyAbsences, [2]time.Duration{start, getTime()})
	}
	s.releaseProcesses(s.T, processes...)
}

func (s *step) restartWithEmptyDisks(processes ...process) {
	s.restartProcesses(func() {
		for _, p := range processes {
			requireNoError(s.T, os.RemoveAll(s.getDirectory(p)))
		}
	}, processes...)
}

// restartNeighbor restarts a neighbor's control plane. Its link stays up.
func (s *step) restartNeighbor(index int, next behavior) {
	s.record.Allowances[index].ConnectionLossCount++
	if next == stayOffline {
		s.record.Allowances[index].ExportChangeTime = getTime()
	}
	s.speakers[index].setBehavior(next, true)
	s.speakers[index].omitRoutes()
	s.speakers[index].disconnect()
}

// commitConfig returns once next is acknowledged.
func (s *step) commitConfig(next routingConfig) {
	now := getTime()
	s.allowLinkFailure(next.removed, now)
	s.allow(s.config.demoted^next.demoted, func(a *allowance) { a.RerouteTime = min(a.RerouteTime, now) })
	s.allow(s.config.filtered^next.filtered, func(a *allowance) { a.ExportChangeTime = min(a.ExportChangeTime, now) })
	text := renderConfig(s.T, next)
	waitUntil(s.T, "the commit is acknowledged", func() bool { return s.client.editConfig(s.Context(), text) == acknowledged })
	s.config = next
}

// sleepIntoRecovery sleeps for a random part of the time that the table transfers take.
func sleepIntoRecovery() {
	const timePerRoute = 25 * time.Nanosecond
	time.Sleep(rand.N(20*time.Millisecond + time.Duration(getRouteCount())*timePerRoute))
}
