//go:build audit

package audit

import (
	"math/bits"
	"math/rand/v2"
	"net/http"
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
	for neighbor := range *neighborCount {
		if getCard(neighbor) == slot {
			s.allowLinkFailure(s.neighbors&makeSet(neighbor), getTime())
		}
	}
	return firstCard + process(slot)
}

// allowReconnection declares a fault that nonstop routing need not hide.
func (s *step) allowReconnection(set neighborSet) {
	s.allow(set, func(a *allowance) { a.ConnectionLossCount++ })
}

// getProtection returns the sessions that must survive a failure of the active processor now.
func (s *step) getProtection() (active process, status redundancyStatus, protected neighborSet) {
	for _, neighbor := range s.speakers {
		if hasReadUpdate, _ := neighbor.getSessionState(); hasReadUpdate && s.neighbors.contains(neighbor.index) {
			protected |= makeSet(neighbor.index)
		}
	}
	active, status = s.waitForStandby(s.T)
	return active, status, protected & status.getProtected()
}

// waitForProtection returns as soon as nonstop routing, if enabled, protects every session that can be steady.
func (s *step) waitForProtection() {
	if !s.hasNonstopRouting() {
		return
	}
	start := getTime()
	var status redundancyStatus
	defer func() {
		s.Logf("waited %s for protection, unprotected: %v", roundTime(getTime()-start), status.UnprotectedSessions)
	}()
	waitUntil(s.T, "every steady session is protected", func() bool {
		var protected neighborSet
		_, status, protected = s.getProtection()
		return (!*isBackbone || status.NonstopRoutingReady) && !slices.ContainsFunc(s.speakers, func(neighbor *speaker) bool {
			_, isCooperative := neighbor.getSessionState()
			return isCooperative && (s.neighbors &^ s.config.removed &^ protected).contains(neighbor.index)
		})
	})
}

// failActive is failActiveNow once the sessions are protected.
func (s *step) failActive(fail func(active process)) {
	s.waitForProtection()
	s.failActiveNow(fail)
}

// failActiveNow calls fail once the standby is synchronized. Only the sessions that
// the router does not report as protected may reconnect.
func (s *step) failActiveNow(fail func(active process)) { s.injectFailure(allNeighbors, fail) }

// failBoth is for a fault that involves the standby too, so every session may reconnect.
func (s *step) failBoth(fail func(active process)) { s.injectFailure(0, fail) }

// injectFailure returns when each connection has been closed or continued.
func (s *step) injectFailure(protectable neighborSet, fail func(active process)) {
	active, status, protected := s.getProtection()
	if status.NonstopRouting != s.hasNonstopRouting() {
		s.Fatalf("nonstop_routing is %t, expected %t", status.NonstopRouting, s.hasNonstopRouting())
	}
	protected &= protectable
	if s.allowReconnection(s.neighbors &^ protected); *isBackbone {
		s.allowBackboneRestarts(s.neighbors&^protected, protectable == 0 || !status.NonstopRoutingReady)
	}
	s.record.FaultTime = getTime()
	fail(active)
	var continued neighborSet
	waitUntil(s.T, "the old connections have been closed or continued", func() bool {
		if s.hasNonstopRouting() {
			continued = s.getContinued(1-active, status.Epoch)
		}
		if s.neighbors == 0 {
			return s.hasNoProcessor || s.hasSuccessor(status.Epoch)
		}
		return !slices.ContainsFunc(s.speakers, func(neighbor *speaker) bool {
			return (s.neighbors &^ continued).contains(neighbor.index) && neighbor.isEstablishedSince(s.record.FaultTime)
		})
	})
	s.Logf("%s failed at %s with %d markers pending and %d sessions protected, %d continued", active, roundTime(s.record.FaultTime),
		len(status.Recovery.Owed), bits.OnesCount64(uint64(protected)), bits.OnesCount64(uint64(continued)))
}

// recordStop precedes a stop of the active processor.
func (s *step) recordStop(active process, detectionTime time.Duration) {
	var status redundancyStatus
	if code := s.callAPI(commandTimeout, active, "/v1/role", nil, &status); code != http.StatusOK {
		s.Fatalf("the role of %s has status %d", active, code)
	}
	s.record.StoppedRouter = s.index
	s.record.StopTime, s.record.DetectionTime, s.record.StoppedEpoch = getTime(), detectionTime, status.Epoch
}

// retireRoutes forbids the routes of set to return to a neighbor that has seen them replaced.
func (s *step) retireRoutes(set neighborSet) {
	for _, neighbor := range s.speakers {
		neighbor.helper.modify("", func() { neighbor.helper.retiredOwners = set })
	}
}

// restrictNeighbors tells the neighbors in set, and no others, to expect the carrier policy.
func (s *step) restrictNeighbors(set neighborSet) {
	for _, neighbor := range s.speakers {
		neighbor.helper.modify("", func() { neighbor.helper.isRestricted = set.contains(neighbor.index) })
	}
}

// restartProcesses kills the processes and calls whileDead before they restart.
func (s *step) restartProcesses(whileDead func(), processes ...process) {
	s.holdProcesses(s.T, processes...)
	start := getTime()
	if whileDead(); slices.Min(processes) < firstCard && s.router == s.client.router {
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
	s.speakers[index].disconnect()
}

// commitConfig returns once next is acknowledged.
func (s *step) commitConfig(next routingConfig) {
	now := getTime()
	s.allowLinkFailure(next.removed, now)
	s.allow(s.config.demoted^next.demoted, func(a *allowance) { a.RerouteTime = min(a.RerouteTime, now) })
	s.restrictNeighbors(s.config.restricted | next.restricted)
	s.allow(s.config.filtered^next.filtered|(s.config.restricted^next.restricted), func(a *allowance) { a.ExportChangeTime = min(a.ExportChangeTime, now) })
	if s.config.restricted != next.restricted { // The customers' routes gain or lose a community.
		s.allow(customers, func(a *allowance) { a.IsRefreshing = true })
	}
	text := s.renderConfig(s.T, next)
	waitUntil(s.T, "the commit is acknowledged", func() bool { return s.client.editConfig(s.Context(), text) == acknowledged })
	s.config = next
}

// sleepIntoRecovery sleeps for a random part of the time that the table transfers take.
func sleepIntoRecovery() {
	const timePerRoute = 25 * time.Nanosecond
	time.Sleep(rand.N(20*time.Millisecond + time.Duration(getRouteCount())*timePerRoute))
}
