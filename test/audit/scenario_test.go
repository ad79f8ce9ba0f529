//go:build audit

package audit

import (
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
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

type scenario struct {
	name    string
	isQuiet bool
	steps   steps
}

// upgradeScenario follows docs/operations.md, with a takeover in each mix of versions.
var upgradeScenario = scenario{"upgrade", false, steps{
	upgradeProcessors, upgradeCards(0, 1, 2, 3), pauseActive, upgradeCards(4, 5, 6, 7),
}}

// scenarios each end with the initial config and all sessions up, so any subset can run.
var scenarios = []scenario{
	{"quiet-switchover", true, steps{requestSwitchover}},
	{"kill-active", false, steps{killActive}},
	{"pause-active", false, steps{pauseActive}},
	{"saturated-cpus", false, steps{func(s *step) { s.saturateCPUs(10 * time.Second) }}},
	{"packet-flood", false, steps{crashDuringFlood}},
	{"port-changes", false, steps{changeBusyPort}},
	{"stale-checkpoint", false, steps{crashWithStaleCheckpoint}},
	{"repeated-crashes", false, steps{crashRepeatedly}},
	{"kill-standby", false, steps{killStandby}},
	{"empty-disks", false, steps{wipeProcessorsInTurn}},
	{"old-disk", false, steps{restartWithOldDisk}},
	{"kill-cards", false, steps{killCardsAndActive}},
	{"crash-in-card-restore", true, steps{crashWhileCardRestores}},
	{"pause-card", false, steps{pauseCardInRecovery}},
	{"lose-majority", false, steps{killHalf, killMajority}},
	{"commits-in-recovery", false, steps{commitInRecovery, revertInRecovery}},
	{"overlapping-restarts", false, steps{overlapRestarts}},
	{"restarters-expire", false, steps{expireRestarters, restoreNeighbors}},
	{"expiry-in-takeover", false, steps{expireDuringTakeover, restoreNeighbors}},
	{"crash-before-expiry", false, steps{
		crashBeforeExpiry(3500 * time.Millisecond), restoreNeighbors, crashBeforeExpiry(100 * time.Millisecond), restoreNeighbors,
	}},
	{"markers-missing", false, steps{withholdMarkers, restoreNeighbors}},
	{"both-processors-dead", false, steps{outlastGracePeriod, restoreProcessors}},
}

func startCold(s *step) { s.allowReset(allNeighbors, 0) }

func requestSwitchover(s *step) {
	s.failActive(func(process) {
		if output, err := exec.Command(s.executable, "switchover", "--state-directory", s.stateDirectory).CombinedOutput(); err != nil {
			s.Fatalf("nsfr switchover: %v: %s", err, output)
		}
	})
}

func killActive(s *step) {
	s.failActive(func(active process) { s.sendSignal(s.T, active, syscall.SIGKILL) })
}

// pauseActive resumes the old processor while its successor recovers.
func pauseActive(s *step) {
	var paused process
	s.failActive(func(active process) {
		paused, s.record.StopTime = active, getTime()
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
	s.failActive(func(active process) {
		s.sendSignal(s.T, 1-active, syscall.SIGSTOP)
		time.Sleep(3 * time.Second)
		s.record.FaultTime = getTime()
		s.restartProcesses(func() { s.sendSignal(s.T, 1-active, syscall.SIGCONT) }, active)
	})
}

func crashRepeatedly(s *step) {
	for range 4 {
		sleepIntoRecovery()
		killActive(s)
	}
}

func killStandby(s *step) {
	active, _ := s.waitForStandby(s.T)
	s.restartProcesses(func() {
		time.Sleep(time.Second)
		if status := s.callAPI(commandTimeout, active, "/v1/switchover", struct{}{}, new(any)); status != http.StatusConflict {
			s.Errorf("a switchover without a standby has status %d, expected %d", status, http.StatusConflict)
		}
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
	s.failActive(func(process) { s.holdProcesses(s.T, standby, active) })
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
	s.failActive(func(active process) { s.restartProcesses(func() {}, append(s.pickCards(3), 1-active, active)...) })
}

// killMajority leaves four cards that cannot tell the crash from a partition, so they stop too.
func killMajority(s *step) {
	s.allowLinkFailure(allNeighbors, getTime())
	s.failActive(func(active process) { s.restartProcesses(func() {}, append(s.pickCards(4), 1-active, active)...) })
}

var changedConfig = routingConfig{makeSet(removedNeighbor), makeSet(demotedNeighbor), makeSet(filteredNeighbor)}

// commitInRecovery swaps one neighbor for another in one commit, so that IDs are reused.
func commitInRecovery(s *step) {
	killActive(s)
	s.commitConfig(routingConfig{removed: makeSet(replacedNeighbor)})
	killActive(s)
	sleepIntoRecovery()
	s.commitConfig(changedConfig)
}

func revertInRecovery(s *step) {
	s.allowLinkFailure(changedConfig.removed, 0)
	s.record.Allowances[demotedNeighbor].RerouteTime = 0
	killActive(s)
	sleepIntoRecovery()
	s.commitConfig(routingConfig{})
	killActive(s)
}

func overlapRestarts(s *step) {
	s.restartNeighbor(overlappingRestarter, sendNothing)
	sleepIntoRecovery()
	killActive(s)
	sleepIntoRecovery()
	s.restartNeighbor(overlappingRestarter, sendTable)
	s.restartNeighbor(0, sendTable)
}

// beginMissedRestarts restarts a neighbor that never returns, and twice one that never sends its table.
func beginMissedRestarts(s *step) (deadline time.Duration) {
	deadline = getTime() + getRestartTime(offlineRestarter)
	s.expectExpiry(makeSet(offlineRestarter, stalledRestarter), deadline)
	s.restartNeighbor(offlineRestarter, stayOffline)
	s.restartNeighbor(stalledRestarter, sendNothing)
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

// withholdMarkers crashes the router twice while it is a helper. Of its own helpers,
// one never reconnects and one omits End-of-RIB.
func withholdMarkers(s *step) {
	restartDeadline := beginMissedRestarts(s)
	s.speakers[omittingHelper].setBehavior(omitEndOfRIB, false)
	s.speakers[offlineHelper].setBehavior(stayOffline, false)
	killActive(s)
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
	s.record.Allowances[stalledRestarter].ExportChangeTime = getTime() + *gracePeriod // Its timer starts at its own restart.
	beginMissedRestarts(s)
	s.failActive(func(active process) { s.holdProcesses(s.T, 1-active, active) })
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
