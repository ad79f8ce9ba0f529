//go:build audit

package audit

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"
)

const (
	coldStartTimeout = 3 * time.Minute
	// maxRerouteTime is how long after a router's deadline its IS-IS neighbors may still use it.
	maxRerouteTime = time.Second
	// maxSilentCutOutage bounds the loss after a link fails and keeps its carrier.
	maxSilentCutOutage = 200 * time.Millisecond
)

// drainedNeighbors have dialers and listeners, and graceful restart.
var drainedNeighbors = makeSet(2, 5)

// backboneScenarios are grouped by the router that fails and has the config writers.
var backboneScenarios = []struct {
	target    int
	scenarios []scenario
}{
	{mainEdge, []scenario{
		{"edge-quiet-switchover", isQuiet, steps{requestSwitchover}},
		{"edge-kill", isShort, steps{killActive}},
		{"edge-pause", isShort, steps{pauseActive}},
		{"edge-crashes-at-readiness", needsNonstopRouting, steps{repeatFault(3, killActive)}},
		{"edge-lagging-standby", needsNonstopRouting, steps{crashWithLaggingStandby}},
		{"edge-withdrawals-in-flight", 0, steps{crashWithChangesInFlight(0), crashWithChangesInFlight(makePath(3, 0))}},
		{"edge-repeated-crashes", 0, steps{crashRepeatedly}},
		{"edge-both-processors", 0, steps{restartBothProcessors}},
		{"edge-no-graceful-restart", needsGracefulRestartAlone, steps{
			setQuarterBehavior(omitGracefulRestart), killActive, setQuarterBehavior(sendTable),
		}},
		{"edge-link-failure", isShort, steps{crashAtLinkFailure(firstReflector)}},
		{"edge-card-and-processor", 0, steps{killLinkCardAndActive}},
		{"edge-overlapping-restarts", 0, steps{overlapRestarts}},
		{"edge-rpki-changes", isShort, steps{crashAtRecordChange, crashAtRecordChange}},
		{"edge-rpki-cache-failure", 0, steps{crashWithFailingCache}},
		{"edge-drain-neighbors", 0, steps{crashAfterNeighborDrain("drain"), crashAfterNeighborDrain("undrain")}},
		{"edge-drain-link", 0, steps{crashWithDrainedLink}},
		{"edge-upgrade", isShort, steps{upgradeRouter}},
	}},
	{firstReflector, []scenario{
		{"reflector-quiet-switchover", isQuiet, steps{requestSwitchover}},
		{"reflector-kill", isShort, steps{killActive}},
		{"reflector-pause", isShort, steps{pauseActive}},
		{"reflector-lagging-standby", needsNonstopRouting, steps{crashWithLaggingStandby}},
		{"reflector-withdrawals-in-flight", 0, steps{crashWithChangesInFlight(0), crashWithChangesInFlight(makePath(3, 0))}},
		{"reflector-repeated-crashes", 0, steps{crashRepeatedly}},
		{"reflector-both-processors", 0, steps{restartBothProcessors}},
		{"reflector-link-failure", 0, steps{crashAtLinkFailure(remoteEdge)}},
		{"reflector-and-edge", 0, steps{killActives(firstReflector, mainEdge)}},
		{"reflectors-together", 0, steps{killActives(firstReflector, secondReflector)}},
		{"reflector-upgrade", 0, steps{upgradeRouter}},
		{"reflector-maintenance", 0, steps{restartDrainedReflector}},
		{"reflector-restart", 0, steps{restartReflector}},
		{"reflector-power-cycle", 0, steps{powerCycleReflector}},
		{"reflector-crash-at-neighbor-expiry", 0, steps{crashAtNeighborExpiry, restoreNeighbors}},
		{"reflector-expiry", 0, steps{expireReflector, restoreRouter}},
	}},
	{remoteEdge, []scenario{
		{"remote-edge-kill", 0, steps{killActive}},
		{"remote-edge-and-all-others", isShort, steps{killAllActives}},
		{"remote-edge-expiry", 0, steps{expireEdge, restoreRouter}},
		{"controls", isShort, steps{violateBackboneChecks}},
	}},
}

func (bed *testbed) runBackboneScenarios(t *testing.T) {
	bed.newStep(t, mainEdge).run(startBackboneCold, true)
	for _, group := range backboneScenarios {
		bed.runScenarios(t, group.target, filterScenarios(group.scenarios))
	}
}

func startBackboneCold(s *step) {
	s.record.IsColdStart = true
	s.allowLinkFailure(allNeighbors, 0)
	s.allowRouterEvents(0, anyRouter, anyRouter, connectionChanged, adjacencyChanged, lspChanged)
	for deadline := getTime() + coldStartTimeout; ; time.Sleep(time.Second) {
		s.waitForTransfers()
		s.waitForBackbone()
		differences := s.compareTables()
		if len(differences) == 0 {
			return
		}
		if getTime() > deadline {
			s.Fatalf("%d tables differ after %s, first: %s", len(differences), coldStartTimeout, differences[0])
		}
	}
}

func (s *step) allowRouterEvents(start time.Duration, router, peer int, kinds ...eventKind) {
	for _, kind := range kinds {
		s.record.RouterAllowances = append(s.record.RouterAllowances, routerAllowance{start, kind, [2]int{router, peer}})
	}
}

// allowLinkChange permits new LSPs at both ends of the target's link to peer.
func (s *step) allowLinkChange(start time.Duration, peer int) {
	s.allowRouterEvents(start, s.index, s.index, lspChanged)
	s.allowRouterEvents(start, peer, peer, lspChanged)
}

// allowBackboneRestarts precedes a takeover. It resets the unprotected neighbors that lack graceful restart.
func (s *step) allowBackboneRestarts(unprotected neighborSet, hasUnprotectedPeers bool) {
	for _, neighbor := range s.speakers {
		if unprotected.contains(neighbor.index) && neighbor.getBehavior() == omitGracefulRestart {
			s.allowReset(makeSet(neighbor.index), getTime())
		}
	}
	if hasUnprotectedPeers {
		s.allowRouterEvents(getTime(), s.index, anyRouter, connectionChanged)
	}
}

// allowRouterLoss declares that the target leaves or joins the backbone. The README lists the routes
// that are sent again after the loss of a reflector as a known issue.
func (s *step) allowRouterLoss(start time.Duration) {
	s.allowLinkFailure(s.neighbors, start)
	s.allowRouterEvents(start, s.index, anyRouter, connectionChanged, adjacencyChanged)
	for _, peer := range listPeers(s.index) {
		s.allowLinkChange(start, peer)
	}
	if s.record.HasReflectorLoss = isReflector(s.index); s.record.HasReflectorLoss {
		s.allow(allNeighbors, func(a *allowance) { a.IsRefreshing = true })
	}
}

func restartBothProcessors(s *step) {
	s.failBoth(func(active process) { s.restartProcesses(func() {}, 1-active, active) })
}

func setQuarterBehavior(next behavior) func(*step) {
	return func(s *step) {
		s.allowReset(withoutGracefulRestart, getTime())
		for index := range s.speakers {
			if withoutGracefulRestart.contains(index) {
				s.restartNeighbor(index, next)
			}
		}
	}
}

// killActives kills the active processors of several routers at once.
func killActives(routers ...int) func(*step) {
	return func(s *step) {
		var kills []func()
		var failNext func()
		failNext = func() {
			if len(kills) == len(routers) {
				for _, kill := range kills {
					kill()
				}
				return
			}
			target := s.withTarget(routers[len(kills)])
			target.failActive(func(active process) {
				kills = append(kills, func() { target.killProcess(active) })
				failNext()
			})
		}
		for _, router := range routers {
			s.withTarget(router).waitForProtection()
		}
		failNext()
	}
}

func killAllActives(s *step) { killActives(rand.Perm(len(s.routers))...)(s) }

func (s *step) setLink(peer int, state string) {
	s.allowRouterEvents(getTime(), s.index, peer, adjacencyChanged)
	s.allowLinkChange(getTime(), peer)
	s.namespace.runCommand(s.T, "ip", "link", "set", getLinkDevice(peer), state)
}

// crashAtLinkFailure crashes the router within 20 ms of the loss of a carrier, and again at its return.
func crashAtLinkFailure(peer int) func(*step) {
	return func(s *step) {
		for _, state := range []string{"down", "up"} {
			s.failActive(func(active process) {
				start := getTime()
				if s.setLink(peer, state); state == "down" {
					s.record.Outages = append(s.record.Outages, [2]time.Duration{start - probeInterval, getTime() + maxOutage})
				}
				time.Sleep(rand.N(20 * time.Millisecond))
				s.killProcess(active)
			})
			s.waitForTransfers()
			time.Sleep(time.Second)
		}
	}
}

// killLinkCardAndActive also kills the card of the link to firstReflector, which can be the anchor of an iBGP session.
func killLinkCardAndActive(s *step) {
	s.failActive(func(active process) {
		start := getTime()
		s.allowLinkChange(start, firstReflector)
		s.allowRouterEvents(start, s.index, firstReflector, adjacencyChanged)
		s.allowRouterEvents(start, s.index, anyRouter, connectionChanged)
		s.restartProcesses(func() {
			s.record.Outages = append(s.record.Outages, [2]time.Duration{start - maxOutage, getTime() + maxSilentCutOutage})
			time.Sleep(time.Second)
		}, s.allowCardFailure(getLinkCard(s.index, firstReflector)), active)
	})
	s.waitForNeighbors("has BFD up", func(index int) bool { return s.bfdPeers[index].isUp() })
}

// crashAtNeighborExpiry crashes the router 100 ms before it must pass on the withdrawals of two expired neighbors.
func crashAtNeighborExpiry(s *step) {
	deadline := beginMissedRestarts(s)
	sleepUntil(deadline - 100*time.Millisecond)
	killActive(s)
	sleepUntil(deadline)
}

// crashAtRecordChange crashes the router while it reads or applies a change of the RPKI records.
func crashAtRecordChange(s *step) {
	s.backbone.waitForCache(s.T)
	s.failActive(func(active process) {
		s.config.hasRevokedOrigins = s.backbone.cache.changeRecords()
		time.Sleep(rand.N(10*time.Millisecond + time.Duration(*prefixCount)*100*time.Nanosecond))
		s.killProcess(active)
	})
	s.backbone.waitForCache(s.T)
}

// crashWithFailingCache loses one processor and then both while the cache ends every response halfway.
func crashWithFailingCache(s *step) {
	s.backbone.cache.restart(func(state *cacheState) { state.isTruncating = true })
	time.Sleep(time.Second)
	for _, inject := range (steps{killActive, restartBothProcessors}) {
		inject(s)
		s.waitForTransfers()
		s.waitForBackbone()
	}
	s.backbone.cache.restart(func(state *cacheState) { state.isTruncating = false })
	s.backbone.waitForCache(s.T)
}

// runDrain runs nsfr drain or undrain.
func (s *step) runDrain(arguments ...string) {
	s.waitForStandby(s.T)
	s.runCommand(s.T, append(arguments, "--comment", drainComment)...)
}

// crashAfterNeighborDrain crashes the router while it applies the last command.
func crashAfterNeighborDrain(command string) func(*step) {
	return func(s *step) {
		start := getTime()
		s.config.drained ^= drainedNeighbors
		s.allow(drainedNeighbors, func(a *allowance) { a.RerouteTime, a.ExportChangeTime, a.IsDrained = 0, start, true })
		s.waitForProtection()
		for index := range s.speakers {
			if drainedNeighbors.contains(index) {
				s.withTarget(getRouterIndex(index)).runDrain(command, "neighbor", getLinkAddress(ipv4, index, 2).String())
			}
		}
		killActiveNow(s)
	}
}

// crashWithDrainedLink crashes the router while a link is drained, and then unplugs that link.
func crashWithDrainedLink(s *step) {
	s.allowLinkChange(getTime(), secondReflector)
	s.runDrain("drain", "port", getLinkDevice(secondReflector), "--wait", "--wait-timeout", waitTimeout.String())
	start := getTime()
	killActive(s)
	s.waitForTransfers()
	for _, state := range []string{"down", "up"} {
		s.setLink(secondReflector, state)
		time.Sleep(time.Second)
	}
	s.record.Drains = append(s.record.Drains, drain{start, getTime(), secondReflector, s.index})
	s.runDrain("undrain", "port", getLinkDevice(secondReflector))
}

// restartDrainedReflector crashes a drained reflector's processor, and then stops and starts the whole router.
func restartDrainedReflector(s *step) {
	s.allowRouterEvents(getTime(), s.index, s.index, lspChanged)
	s.runDrain("drain", "router", "--wait", "--wait-timeout", waitTimeout.String())
	start := getTime()
	killActive(s)
	s.waitForBackbone()
	s.stopRouter()
	s.startSupervisor(s.T)
	s.waitForBackbone()
	s.record.Drains = append(s.record.Drains, drain{start, getTime(), s.index, anyRouter})
	s.runDrain("undrain", "router")
}

// stopRouter returns when the other routers must have rerouted.
func (s *step) stopRouter() {
	s.allowRouterLoss(getTime())
	s.stopSupervisor(s.T)
	time.Sleep(maxRerouteTime)
}

// restartReflector requires the overload bit to keep probes from a router that starts without a FIB.
func restartReflector(s *step) {
	start := getTime()
	s.stopRouter()
	s.record.Outages = append(s.record.Outages, [2]time.Duration{start - maxOutage, getTime()})
	s.startSupervisor(s.T)
}

// powerCycleReflector is like restartReflector, but no process can tell the neighbors.
func powerCycleReflector(s *step) {
	var processes []process
	for p := range firstCard + process(getCardCount(s.index)) {
		processes = append(processes, p)
	}
	start := getTime()
	s.allowRouterLoss(start)
	s.restartProcesses(func() {
		s.record.Outages = append(s.record.Outages, [2]time.Duration{start - maxOutage, getTime() + maxSilentCutOutage})
		time.Sleep(2 * time.Second)
	}, processes...)
}

// upgradeRouter runs nsfr upgrade with a copy of -executable that has a digest of its own.
func upgradeRouter(s *step) {
	content, err := os.ReadFile(*executable)
	requireNoError(s.T, err)
	s.backbone.upgradeCount++
	content, path := fmt.Append(content, s.backbone.upgradeCount), filepath.Join(s.TempDir(), "nsfr")
	requireNoError(s.T, os.WriteFile(path, content, 0o700))
	s.waitForReadiness()
	s.failActive(func(process) { s.runCommand(s.T, "upgrade", path) })
	for p := range firstCard + process(getCardCount(s.index)) {
		running, err := os.ReadFile(fmt.Sprintf("/proc/%d/exe", s.getPID(s.T, p)))
		if err != nil || !bytes.Equal(running, content) {
			s.Errorf("%s does not run the executable of the upgrade (read error %v)", p, err)
		}
	}
}

func (s *step) waitForReadiness() {
	waitUntil(s.T, "a switchover is ready", func() bool {
		_, status := s.waitForStandby(s.T)
		return status.Ready
	})
}

// holdProcessors leaves the target without a processor, and returns its deadline.
func (s *step) holdProcessors() (deadline time.Duration) {
	s.hasNoProcessor = true
	s.failBoth(func(active process) { s.holdProcesses(s.T, 1-active, active) })
	deadline = s.record.FaultTime + *gracePeriod
	s.allowRouterLoss(deadline)
	return deadline
}

// expireReflector requires a reflector without processors to forward until its deadline, and to be avoided soon after.
func expireReflector(s *step) {
	deadline := s.holdProcessors()
	s.record.Outages = append(s.record.Outages, [2]time.Duration{deadline - maxOutage, deadline + maxRerouteTime})
	s.record.Drains = append(s.record.Drains, drain{deadline + maxRerouteTime, never, s.index, anyRouter})
	sleepUntil(deadline)
}

// expireEdge requires the whole backbone to keep the routes of an edge without processors until its deadline, and no longer.
func expireEdge(s *step) {
	deadline := s.holdProcessors()
	s.expectExpiry(s.neighbors, deadline)
	s.retireRoutes(s.neighbors)
	sleepUntil(deadline)
}

func restoreRouter(s *step) {
	s.allowRouterLoss(0)
	s.hasNoProcessor = false
	s.releaseProcesses(s.T, 0, 1)
}

// violateBackboneChecks is a control. It causes events without their allowances, so the taps and the neighbors must report them.
func violateBackboneChecks(s *step) {
	s.record.ControlledChecks = []string{"iBGP", "IS-IS", "equal cost", "RPKI", "drain"}
	s.record.Drains = []drain{{0, never, firstReflector, anyRouter}}
	s.record.Outages = [][2]time.Duration{{0, never}}
	for _, omitsForgedRecords := range []bool{true, false} {
		s.backbone.cache.restart(func(state *cacheState) { state.omitsForgedRecords = omitsForgedRecords })
		s.backbone.waitForCache(s.T)
		time.Sleep(2 * time.Second)
	}
	s.allow(allNeighbors, func(a *allowance) { a.ExportChangeTime = 0 })
	s.runCommand(s.T, "clear", "bgp", getLoopback(ipv4, secondReflector).Addr().String(), "graceful")
	for _, state := range []string{"down", "up"} {
		s.namespace.runCommand(s.T, "ip", "link", "set", getLinkDevice(secondReflector), state)
		time.Sleep(time.Second)
	}
}
