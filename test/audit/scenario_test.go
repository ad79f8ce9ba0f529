//go:build audit

package audit

import (
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// The neighbors that have a role in a scenario.
const (
	omittingHelper = 1 + iota
	offlineHelper
	overlappingRestarter
	offlineRestarter
	stalledRestarter
	removedNeighbor
	replacedNeighbor
	demotedNeighbor
	filteredNeighbor
)

// stallTimeout is how long before a deadline the router selects without the missing markers.
const stallTimeout = 10 * time.Second

type steps []func(*step)

type traits int

const (
	// isQuiet omits churn and config writers.
	isQuiet traits = 1 << iota
	// isShort includes the scenario in a run with -short.
	isShort
	needsNonstopRouting
	needsGracefulRestartAlone
)

type scenario struct {
	name   string
	traits traits
	steps  steps
}

// scenarios each end with the initial config and all sessions up, so any subset can run.
var scenarios = []scenario{
	{"quiet-switchover", isQuiet | isShort, steps{requestSwitchover}},
	{"kill-active", isShort, steps{killActive}},
	{"pause-active", isShort, steps{pauseActive}},
	{"planned-switchovers", needsNonstopRouting | isShort, steps{repeatFault(3, requestSwitchover)}},
	{"crashes-at-readiness", needsNonstopRouting | isShort, steps{repeatFault(5, killActive)}},
	{"mixed-takeovers", needsNonstopRouting, steps{mixTakeovers, mixTakeovers}},
	{"crashes-in-synchronization", needsNonstopRouting, steps{repeatFault(4, crashInSynchronization)}},
	{"lagging-standby", needsNonstopRouting | isShort, steps{crashWithLaggingStandby}},
	{"withdrawals-in-flight", needsNonstopRouting | isShort, steps{crashWithChangesInFlight(0), crashWithChangesInFlight(makePath(3, 0))}},
	{"route-refresh", needsNonstopRouting | isShort, steps{crashInRouteRefresh}},
	{"blocked-readers", needsNonstopRouting, steps{crashWithBlockedReaders}},
	{"crash-after-commit", needsNonstopRouting, steps{
		crashAfterDemotion(makeSet(demotedNeighbor)), revertConfig, crashAfterDemotion(halfOfNeighbors), revertConfig,
	}},
	{"crash-with-neighbors", needsNonstopRouting, steps{crashWithNeighbors}},
	{"crash-after-hard-reset", needsNonstopRouting, steps{crashAfterHardResets, restoreNeighbors}},
	{"crash-after-link-failure", needsNonstopRouting, steps{crashAfterLinkFailures, restoreNeighbors}},
	{"crashes-in-table-resend", 0, steps{crashInTableResend, crashInTableResend, crashInTableResend}},
	{"crash-after-enabling", needsNonstopRouting, steps{crashAfterEnabling}},
	{"crash-with-stopped-card", needsNonstopRouting, steps{crashWithStoppedCard}},
	{"slow-neighbors", isShort, steps{crashWithSlowNeighbors}},
	{"no-graceful-restart", 0, steps{setHalfBehavior(omitGracefulRestart), crashWithoutGracefulRestart, setHalfBehavior(sendTable)}},
	{"carrier-policy", isShort, steps{commitCarrierPolicy, killActive, revertConfig}},
	{"hung-active", 0, steps{hangActive}},
	{"hung-standby", 0, steps{hangStandby, killActive}},
	{"hung-card", 0, steps{hangCard}},
	{"blocked-log", isShort, steps{crashWithBlockedLog}},
	{"saturated-cpus", 0, steps{func(s *step) { s.saturateCPUs(10 * time.Second) }}},
	{"packet-flood", 0, steps{crashDuringFlood}},
	{"port-changes", 0, steps{changeBusyPort}},
	{"stale-checkpoint", 0, steps{crashWithStaleCheckpoint}},
	{"repeated-crashes", isShort, steps{crashRepeatedly}},
	{"kill-standby", 0, steps{killStandby}},
	{"empty-disks", 0, steps{wipeProcessorsInTurn}},
	{"old-disk", 0, steps{restartWithOldDisk}},
	{"kill-cards", isShort, steps{killCardsAndActive}},
	{"crash-in-card-restore", isQuiet, steps{crashWhileCardRestores}},
	{"pause-card", 0, steps{pauseCardInRecovery}},
	{"lose-majority", 0, steps{killHalf, killMajority}},
	{"commits-in-recovery", 0, steps{commitInRecovery, revertInRecovery}},
	{"overlapping-restarts", isShort, steps{overlapRestarts}},
	{"restarters-expire", 0, steps{expireRestarters, restoreNeighbors}},
	{"expiry-in-takeover", 0, steps{expireDuringTakeover, restoreNeighbors}},
	{"pause-before-expiry", 0, steps{pauseBeforeExpiry, restoreNeighbors}},
	{"crash-before-expiry", 0, steps{
		crashBeforeExpiry(3500 * time.Millisecond), restoreNeighbors, crashBeforeExpiry(100 * time.Millisecond), restoreNeighbors,
	}},
	{"markers-missing", 0, steps{withholdMarkers, restoreNeighbors}},
	{"both-processors-dead", 0, steps{outlastGracePeriod, restoreProcessors}},
}

// selectScenarios puts the upgrade of docs/operations.md first.
func selectScenarios(r *router) (selected []scenario) {
	if r.isLegacy {
		selected = []scenario{{"upgrade", 0, steps{killActive, startIncompatibleStandby, restartRouter, killActive}}}
	} else if *upgradeFrom != "" {
		selected = []scenario{{"upgrade", 0, steps{upgradeProcessors, upgradeCards(0, 1, 2, 3), pauseActive, upgradeCards(4, 5, 6, 7)}}}
	}
	return append(selected, filterScenarios(scenarios)...)
}

// filterScenarios applies -nonstop-routing and -short.
func filterScenarios(candidates []scenario) (selected []scenario) {
	otherMode := needsNonstopRouting
	if *nonstopRouting {
		otherMode = needsGracefulRestartAlone
	}
	for _, candidate := range candidates {
		if candidate.traits&otherMode == 0 && (!testing.Short() || candidate.traits&isShort != 0) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

func startCold(s *step) { s.allowReset(allNeighbors, 0) }

func requestSwitchover(s *step) {
	s.failActive(func(process) { s.runCommand(s.T, "switchover") })
}

func (s *step) killProcess(p process) { s.sendSignal(s.T, p, syscall.SIGKILL) }

func killActive(s *step)    { s.failActive(s.killProcess) }
func killActiveNow(s *step) { s.failActiveNow(s.killProcess) }

// pauseActive resumes the old processor while its successor recovers.
func pauseActive(s *step) {
	var paused process
	s.failActive(func(active process) {
		paused = active
		s.recordStop(active, heartbeatTimeout)
		s.sendSignal(s.T, active, syscall.SIGSTOP)
	})
	sleepIntoRecovery()
	s.sendSignal(s.T, paused, syscall.SIGCONT)
}

// crashDuringFlood exceeds the packet rate at which a card gives up its raised priority.
func crashDuringFlood(s *step) {
	defer s.startFlood(rand.N(*neighborCount), 50_000)()
	time.Sleep(time.Second)
	killActive(s)
	s.waitForTransfers()
}

// changeBusyPort removes and adds a port whose packet rate leaves its card the raised priority.
func changeBusyPort(s *step) {
	defer s.startFlood(removedNeighbor, 25_000)()
	var cardNeighbors neighborSet // Its endpoint closes only with the card's last port.
	for neighbor := getCard(removedNeighbor); neighbor < *neighborCount; neighbor += cardCount {
		cardNeighbors |= makeSet(neighbor)
	}
	for range 10 {
		s.commitConfig(routingConfig{removed: cardNeighbors})
		s.commitConfig(routingConfig{})
	}
	s.waitForNeighbors("has BFD up", func(index int) bool { return s.bfdPeers[index].isUp() })
}

// upgradeProcessors lets each version take over from the other once.
func upgradeProcessors(s *step) {
	active, _ := s.waitForStandby(s.T)
	s.installExecutable(s.T, *executable)
	s.restartProcesses(func() {}, 1-active)
	for _, failActive := range (steps{requestSwitchover, killActive, killActive}) {
		failActive(s)
		s.waitForTransfers()
	}
}

// startIncompatibleStandby restarts the standby after the installation of a release with
// another fabric protocol. The router must go on without it, and refuse a switchover.
func startIncompatibleStandby(s *step) {
	active, _ := s.waitForStandby(s.T)
	s.installExecutable(s.T, *executable)
	s.restartProcesses(func() {}, 1-active)
	time.Sleep(2 * time.Second)
	s.requireRefusedSwitchover(active)
	s.installExecutable(s.T, *upgradeFrom)
	s.restartProcesses(func() {}, 1-active)
}

// restartRouter starts the new release on the stored state of the old one.
func restartRouter(s *step) {
	s.allowLinkFailure(allNeighbors, getTime())
	s.stopSupervisor(s.T)
	s.installExecutable(s.T, *executable)
	s.startSupervisor(s.T)
	s.isLegacy = false
	s.commitConfig(s.config)
}

func upgradeCards(slots ...int) func(*step) {
	return func(s *step) {
		for _, slot := range slots {
			s.restartProcesses(func() { time.Sleep(time.Second) }, s.allowCardFailure(slot))
			s.waitForNeighbors("has BFD up", func(index int) bool { return s.bfdPeers[index].isUp() })
			s.waitForTransfers()
		}
	}
}

// crashWithStaleCheckpoint keeps 3 s of changes from the standby.
func crashWithStaleCheckpoint(s *step) {
	s.waitForProtection()
	s.failBoth(func(active process) {
		s.sendSignal(s.T, 1-active, syscall.SIGSTOP)
		time.Sleep(3 * time.Second)
		s.record.FaultTime = getTime()
		s.restartProcesses(func() { s.sendSignal(s.T, 1-active, syscall.SIGCONT) }, active)
	})
}

func crashRepeatedly(s *step) {
	for range 4 {
		sleepIntoRecovery()
		killActiveNow(s)
	}
}

func (s *step) requireRefusedSwitchover(active process) {
	if status := s.callAPI(commandTimeout, active, "/v1/switchover", struct{}{}, new(any)); status != http.StatusConflict {
		s.Errorf("a switchover without a standby has status %d, expected %d", status, http.StatusConflict)
	}
}

func killStandby(s *step) {
	active, _ := s.waitForStandby(s.T)
	s.restartProcesses(func() {
		time.Sleep(time.Second)
		s.requireRefusedSwitchover(active)
	}, 1-active)
	start := getTime()
	s.waitForStandby(s.T)
	s.Logf("the standby synchronized in %s", roundTime(getTime()-start))
}

func wipeProcessorsInTurn(s *step) {
	for range 2 {
		s.failActive(func(active process) { s.restartWithEmptyDisks(active) })
	}
}

// restartWithOldDisk leaves only a processor that lacks acknowledged commits running for 3 s.
func restartWithOldDisk(s *step) {
	active, _ := s.waitForStandby(s.T)
	standby, backup := 1-active, s.TempDir()
	directory := filepath.Join(s.getDirectory(standby), "redundancy")
	s.restartProcesses(func() { requireNoError(s.T, os.CopyFS(backup, os.DirFS(directory))) }, standby)
	s.commitConfig(s.config)
	s.failBoth(func(process) { s.holdProcesses(s.T, standby, active) })
	requireNoError(s.T, os.RemoveAll(directory))
	requireNoError(s.T, os.CopyFS(directory, os.DirFS(backup)))
	s.releaseProcesses(s.T, standby)
	time.Sleep(3 * time.Second)
	s.releaseProcesses(s.T, active)
}

func killCardsAndActive(s *step) {
	s.failActive(func(active process) { s.restartWithEmptyDisks(append(s.pickCards(2), active)...) })
}

// crashWhileCardRestores kills the active processor at three points of a restarted card's FIB load.
func crashWhileCardRestores(s *step) {
	card := s.pickCards(1)[0]
	for _, delayPerPrefix := range []time.Duration{10 * time.Nanosecond, 20 * time.Nanosecond, 30 * time.Nanosecond} {
		s.waitForTransfers()
		s.failActive(func(active process) {
			s.restartProcesses(func() { time.Sleep(2 * time.Second) }, card)
			s.waitForLogMessage(s.T, "restoring the FIB of a card")
			time.Sleep(time.Duration(*prefixCount) * delayPerPrefix)
			s.record.FaultTime = getTime()
			s.sendSignal(s.T, active, syscall.SIGKILL)
		})
	}
}

func pauseCardInRecovery(s *step) {
	killActive(s)
	sleepIntoRecovery()
	card := s.pickCards(1)[0]
	s.sendSignal(s.T, card, syscall.SIGSTOP)
	time.Sleep(2 * time.Second)
	s.sendSignal(s.T, card, syscall.SIGCONT)
	time.Sleep(time.Second) // Its neighbors see the BFD failure with its next packet.
}

func killHalf(s *step) {
	s.failBoth(func(active process) { s.restartProcesses(func() {}, append(s.pickCards(3), 1-active, active)...) })
}

// killMajority leaves four cards that cannot tell the crash from a partition, so they stop too.
func killMajority(s *step) {
	s.allowLinkFailure(allNeighbors, getTime())
	s.failBoth(func(active process) { s.restartProcesses(func() {}, append(s.pickCards(4), 1-active, active)...) })
}

var changedConfig = routingConfig{removed: makeSet(removedNeighbor), demoted: makeSet(demotedNeighbor), filtered: makeSet(filteredNeighbor)}

// commitInRecovery swaps one neighbor for another in one commit, so that IDs are reused.
func commitInRecovery(s *step) {
	killActive(s)
	s.commitConfig(routingConfig{removed: makeSet(replacedNeighbor)})
	killActiveNow(s)
	sleepIntoRecovery()
	s.commitConfig(changedConfig)
}

func revertInRecovery(s *step) {
	s.allowLinkFailure(changedConfig.removed, 0)
	s.record.Allowances[demotedNeighbor].RerouteTime = 0
	killActive(s)
	sleepIntoRecovery()
	s.commitConfig(routingConfig{})
	killActiveNow(s)
}

func overlapRestarts(s *step) {
	s.restartNeighbor(overlappingRestarter, sendNothing)
	sleepIntoRecovery()
	killActive(s)
	sleepIntoRecovery()
	s.restartNeighbor(overlappingRestarter, sendTable)
	s.restartNeighbor(0, sendTable)
}

// beginMissedRestarts restarts a neighbor that never returns, and twice one that never
// sends its table. The Restart Time of the first and the grace period of the second end together.
func beginMissedRestarts(s *step) (deadline time.Duration) {
	deadline = getTime() + *gracePeriod
	s.expectExpiry(makeSet(offlineRestarter, stalledRestarter), deadline)
	s.retireRoutes(makeSet(offlineRestarter, stalledRestarter))
	s.restartNeighbor(stalledRestarter, sendNothing)
	sleepUntil(deadline - getRestartTime(offlineRestarter))
	s.restartNeighbor(offlineRestarter, stayOffline)
	time.Sleep(2 * maxWithdrawalDelay)
	s.restartNeighbor(stalledRestarter, sendNothing)
	return deadline
}

func expireRestarters(s *step) { sleepUntil(beginMissedRestarts(s)) }

// crashBeforeExpiry leaves the new processor leadTime until the restarters' deadline.
// The one that stays connected sends no End-of-RIB, which defers full selection.
func crashBeforeExpiry(leadTime time.Duration) func(*step) {
	return func(s *step) {
		deadline := beginMissedRestarts(s)
		sleepUntil(deadline - leadTime)
		killActive(s)
		sleepUntil(s.record.FaultTime + *gracePeriod - stallTimeout)
	}
}

// expireDuringTakeover is crashBeforeExpiry with a standby that is stopped for 100 ms,
// so that the cards have no processor at the deadline.
func expireDuringTakeover(s *step) {
	const margin = 50 * time.Millisecond
	deadline := beginMissedRestarts(s)
	sleepUntil(deadline - time.Second)
	s.failActive(func(active process) {
		sleepUntil(deadline - margin)
		s.record.FaultTime = getTime()
		s.sendSignal(s.T, 1-active, syscall.SIGSTOP)
		s.sendSignal(s.T, active, syscall.SIGKILL)
		sleepUntil(deadline + margin)
		s.sendSignal(s.T, 1-active, syscall.SIGCONT)
	})
	sleepUntil(s.record.FaultTime + *gracePeriod - stallTimeout)
}

// pauseBeforeExpiry leaves the successor half of the limit for withdrawals, because
// the lease takes the other half.
func pauseBeforeExpiry(s *step) {
	const margin = 20 * time.Millisecond
	deadline := beginMissedRestarts(s)
	sleepUntil(deadline - time.Second)
	var paused process
	s.failActive(func(active process) {
		sleepUntil(deadline - margin)
		paused, s.record.FaultTime = active, getTime()
		s.sendSignal(s.T, active, syscall.SIGSTOP)
	})
	sleepUntil(deadline + 2*maxWithdrawalDelay)
	s.sendSignal(s.T, paused, syscall.SIGCONT)
	sleepUntil(s.record.FaultTime + *gracePeriod - stallTimeout)
}

// withholdMarkers crashes the router twice while it is a helper. Of its own helpers,
// one never reconnects and one omits End-of-RIB. Under nonstop routing the first
// crash includes the standby, so that they have to reconnect.
func withholdMarkers(s *step) {
	restartDeadline := beginMissedRestarts(s)
	s.speakers[omittingHelper].setBehavior(omitEndOfRIB, false)
	s.speakers[offlineHelper].setBehavior(stayOffline, false)
	s.record.HasAbsentHelper = true
	if s.hasNonstopRouting() {
		s.failBoth(func(active process) { s.restartProcesses(func() {}, 1-active, active) })
	} else {
		killActive(s)
	}
	deadline := s.record.FaultTime + *gracePeriod
	s.allow(makeSet(offlineHelper), func(a *allowance) {
		a.ExportChangeTime, a.RerouteTime, a.ExpiryTime = s.record.FaultTime, deadline-stallTimeout, deadline
	})
	sleepUntil(restartDeadline - time.Second)
	killActive(s)
	sleepUntil(deadline)
}

func restoreNeighbors(s *step) {
	s.allowReset(makeSet(offlineHelper, offlineRestarter, stalledRestarter), 0)
	for _, index := range []int{omittingHelper, offlineHelper, offlineRestarter, stalledRestarter} {
		s.restartNeighbor(index, sendTable)
	}
}

// outlastGracePeriod leaves the cards alone with the deadlines of two restarting neighbors and their own.
func outlastGracePeriod(s *step) {
	restartTime := beginMissedRestarts(s) - getRestartTime(offlineRestarter)
	s.record.Allowances[stalledRestarter].ExportChangeTime = restartTime + *gracePeriod // Its timer starts at its own restart.
	s.failBoth(func(active process) { s.holdProcesses(s.T, 1-active, active) })
	s.hasNoProcessor = true
	s.allow(allNeighbors, func(a *allowance) { a.ExportChangeTime = min(a.ExportChangeTime, s.record.FaultTime+*gracePeriod) })
	s.expectExpiry(^makeSet(offlineRestarter, stalledRestarter), s.record.FaultTime+*gracePeriod)
	sleepUntil(s.record.FaultTime + *gracePeriod)
}

func restoreProcessors(s *step) {
	s.hasNoProcessor = false
	restoreNeighbors(s)
	s.releaseProcesses(s.T, 0, 1)
	startCold(s)
}
