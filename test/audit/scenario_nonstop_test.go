//go:build audit

package audit

import (
	"math/rand/v2"
	"syscall"
	"time"
)

// This file has the faults that aim at connections which outlive their processor.

func repeatFault(count int, inject func(*step)) func(*step) {
	return func(s *step) {
		for range count {
			inject(s)
		}
	}
}

// mixTakeovers lets a standby take over with each origin of its tables: a copy, its own
// epoch, and a stream that it has resumed.
func mixTakeovers(s *step) {
	pauseStandby := func(s *step) {
		active, _ := s.waitForStandby(s.T)
		s.sendSignal(s.T, 1-active, syscall.SIGSTOP)
		time.Sleep(heartbeatTimeout + rand.N(heartbeatTimeout))
		s.sendSignal(s.T, 1-active, syscall.SIGCONT)
	}
	faults := steps{requestSwitchover, requestSwitchover, pauseActive, pauseStandby, killActive}
	for _, index := range rand.Perm(len(faults)) {
		faults[index](s)
	}
	killActive(s)
}

// crashInSynchronization kills the successor while its new standby loads the tables.
func crashInSynchronization(s *step) {
	killActive(s)
	s.waitForStandby(s.T)
	sleepIntoRecovery()
	killActiveNow(s)
}

// delayStandby stops the standby for less than its heartbeat timeout, calls
// whileStopped, and kills the active processor.
func (s *step) delayStandby(whileStopped func()) {
	s.failActive(func(active process) {
		s.sendSignal(s.T, 1-active, syscall.SIGSTOP)
		whileStopped()
		s.record.FaultTime = getTime()
		s.killProcess(active)
		s.sendSignal(s.T, 1-active, syscall.SIGCONT)
	})
}

// crashWithLaggingStandby leaves the standby 60,000 UPDATEs behind, or a table of them if that is less (F1).
func crashWithLaggingStandby(s *step) {
	s.delayStandby(func() {
		for index, count := 0, 0; index < *prefixCount && count < 60_000; index++ {
			if isVersioned(index) {
				s.speakers[getOwner(index)].raiseVersion(index)
				count++
			}
		}
		time.Sleep(heartbeatTimeout / 2)
	})
}

// crashWithChangesInFlight sets the path of every unstable exclusive prefix directly before a crash.
func crashWithChangesInFlight(announced path) func(*step) {
	return func(s *step) {
		s.failActive(func(active process) {
			for index := range *prefixCount {
				if isExclusive(index) && !isStable(index) {
					s.speakers[getOwner(index)].setPath(index, announced)
				}
			}
			time.Sleep(rand.N(10 * time.Millisecond))
			s.killProcess(active)
		})
	}
}

// crashInRouteRefresh spreads the requests from before the crash until after it.
func crashInRouteRefresh(s *step) {
	s.allow(halfOfNeighbors, func(a *allowance) { a.IsRefreshing = true })
	s.failActive(func(active process) {
		for index, neighbor := range s.speakers {
			if halfOfNeighbors.contains(index) {
				neighbor.requestRefresh()
				time.Sleep(2 * time.Millisecond)
			}
			if index == len(s.speakers)*7/8 {
				s.killProcess(active)
			}
		}
	})
}

// crashWithBlockedReaders fills the output queues of some neighbors, which read
// nothing until 2 s after the crash.
func crashWithBlockedReaders(s *step) {
	blocked := []*speaker{s.speakers[0], s.speakers[1], s.speakers[2], s.speakers[3]}
	s.allow(makeSet(0, 1, 2, 3), func(a *allowance) { a.IsSlow = true })
	s.allow(makeSet(0, 1), func(a *allowance) { a.IsRefreshing = true })
	s.waitForProtection()
	for _, neighbor := range blocked {
		neighbor.isReadPaused.Store(true)
		defer neighbor.isReadPaused.Store(false)
	}
	blocked[0].requestRefresh()
	blocked[1].requestRefresh()
	time.Sleep(12 * time.Second) // It exceeds the hold time.
	killActive(s)
	time.Sleep(2 * time.Second)
}

// crashAfterDemotion kills the active processor while it applies an import and an export policy.
func crashAfterDemotion(demoted neighborSet) func(*step) {
	return func(s *step) {
		s.retireRoutes(demoted)
		s.failActive(func(active process) {
			s.commitConfig(routingConfig{demoted: demoted, filtered: makeSet(filteredNeighbor)})
			time.Sleep(rand.N(10 * time.Millisecond))
			s.killProcess(active)
		})
	}
}

// crashAfterEnabling turns nonstop routing off and on again before a crash.
func crashAfterEnabling(s *step) {
	s.commitConfig(routingConfig{disablesNonstopRouting: true})
	time.Sleep(time.Second)
	s.commitConfig(routingConfig{})
	killActive(s)
}

// crashAfterSessionEnds ends three sessions for good, at intervals, while the standby
// lags. The successor must not bring their routes back.
func (s *step) crashAfterSessionEnds(interval time.Duration, end func(neighbor int)) {
	ended := []int{offlineHelper, offlineRestarter, stalledRestarter}
	s.retireRoutes(makeSet(ended...))
	s.delayStandby(func() {
		s.allowLinkFailure(makeSet(ended...), getTime())
		for _, neighbor := range ended {
			s.speakers[neighbor].setBehavior(stayOffline, false)
			end(neighbor)
			time.Sleep(interval)
		}
	})
}

func crashAfterHardResets(s *step) {
	s.crashAfterSessionEnds(30*time.Millisecond, func(neighbor int) { s.speakers[neighbor].sendMessages(hardReset) })
}

func crashAfterLinkFailures(s *step) {
	s.crashAfterSessionEnds(bfdDetectionTime*2/3, func(neighbor int) { s.bfdPeers[neighbor].isSilent.Store(true) })
	time.Sleep(time.Second)
	for _, peer := range s.bfdPeers {
		peer.isSilent.Store(false)
	}
}

// crashInTableResend floods the standby with the tables of protected sessions (F2). When it
// repeats, a processor gets the UPDATEs again that it was importing at its last death.
func crashInTableResend(s *step) {
	s.waitForProtection()
	for _, neighbor := range s.speakers {
		neighbor.resendTable()
	}
	sleepIntoRecovery()
	killActiveNow(s)
	s.allow(allNeighbors, func(a *allowance) { a.IsSlow = true }) // Each change waits behind its neighbor's table.
	time.Sleep(time.Duration(getRouteCount()) * 50 * time.Nanosecond)
}

// revertConfig crashes the router directly after the commit.
func revertConfig(s *step) {
	s.allow(s.config.demoted, func(a *allowance) { a.RerouteTime = 0 })
	s.failActive(func(active process) {
		s.commitConfig(routingConfig{})
		s.killProcess(active)
	})
}

// crashWithNeighbors restarts neighbors from 10 ms before a crash until 10 ms after it,
// so that the successor finds connections in every stage of closing.
func crashWithNeighbors(s *step) {
	s.failActive(func(active process) {
		for index := range 10 {
			if s.restartNeighbor(index, sendTable); index == 5 {
				s.killProcess(active)
			}
			time.Sleep(2 * time.Millisecond)
		}
	})
	s.allowReconnection(makeSet(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)) // The crash can end the new connection.
}

// crashWithStoppedCard makes the successor wait for a card that does not answer.
func crashWithStoppedCard(s *step) {
	s.failActive(func(active process) {
		card := s.pickCards(1)[0]
		s.sendSignal(s.T, card, syscall.SIGSTOP)
		time.Sleep(rand.N(100 * time.Millisecond))
		s.killProcess(active)
		time.Sleep(2 * time.Second)
		s.sendSignal(s.T, card, syscall.SIGCONT)
	})
	time.Sleep(time.Second) // Its neighbors see the BFD failure with its next packet.
}

// crashWithSlowNeighbors gives each neighbor 30,000 to 130,000 routes a second, or
// more in proportion if the grace period is below 120 s. Under nonstop routing a
// second crash follows.
func crashWithSlowNeighbors(s *step) {
	const bytesPerRoute = 15
	s.allow(allNeighbors, func(a *allowance) { a.IsSlow = true })
	for index, neighbor := range s.speakers {
		routesPerSecond := 30_000 + 100_000*(len(s.speakers)-1-index)/(len(s.speakers)-1)
		if !isPacked(index) {
			routesPerSecond *= 5 // Each of its routes has a message of its own.
		}
		neighbor.bytesPerSecond.Store(int64(routesPerSecond * bytesPerRoute * 120 / int(gracePeriod.Seconds())))
		defer neighbor.bytesPerSecond.Store(0)
	}
	time.Sleep(2 * time.Second)
	killActive(s)
	if s.hasNonstopRouting() {
		killActive(s)
	}
	time.Sleep(*gracePeriod / 4 * time.Duration(*prefixCount) / 1_000_000)
	s.waitForTransfers()
}

func setHalfBehavior(next behavior) func(*step) {
	return func(s *step) {
		s.allowReset(halfOfNeighbors, getTime())
		for index := range s.speakers {
			if halfOfNeighbors.contains(index) {
				s.restartNeighbor(index, next)
			}
		}
	}
}

// crashWithoutGracefulRestart resets those sessions unless nonstop routing protects them.
func crashWithoutGracefulRestart(s *step) {
	const idleTimeout = 3 * time.Second // It replaces their End-of-RIB.
	if s.hasNonstopRouting() {
		killActive(s)
		pauseActive(s)
		return
	}
	s.allowReset(halfOfNeighbors, getTime())
	killActive(s)
	s.waitForTransfers()
	time.Sleep(idleTimeout)
}

func commitCarrierPolicy(s *step) { s.commitConfig(routingConfig{restricted: ^customers}) }
