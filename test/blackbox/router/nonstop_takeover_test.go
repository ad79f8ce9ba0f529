//go:build blackbox

package router

import (
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// startSmallRouter returns a ready router with one neighbor without graceful restart on each card.
func startSmallRouter(t *testing.T) (*router, *model) {
	r := newSerialFullRouter(t)
	m := newModel(r, 800, 0)
	m.stableCount = 800
	for index := range fullCardCount {
		m.addPeer(uint32(64501+index), speakerOptions{noGracefulRestart: true}).setRoutes(2, 0, listIndexes(100*index, 100*index+100)...)
	}
	m.startPeers()
	m.requireConvergence(defaultTimeout)
	r.waitUntilReady()
	return r, m
}

func (m *model) requireConvergence(timeout time.Duration) {
	m.router.t.Helper()
	if differences := m.waitForConvergence(timeout, 0); differences != nil {
		m.router.t.Fatalf("the tables differ from the model after %v:\n%s", timeout, strings.Join(differences, "\n"))
	}
}

func (m *model) countStableWithdrawals() int {
	return m.sumPeers(func(p *modelPeer) int { return p.stableWithdrawalCount })
}

// runSecondSwitchoverRequest sends two unforced requests. The second one goes to the new processor
// after delay, and is repeated while that answers 503 not_active.
func runSecondSwitchoverRequest(t *testing.T, delay time.Duration) {
	r, m := startSmallRouter(t)
	for attempt := 1; attempt <= 100; attempt++ {
		previous := r.getRedundancy()
		go r.requestAPI(previous.Slot, defaultTimeout, "/v1/switchover", fields{})
		time.Sleep(delay)
		var err error
		for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); {
			if _, err = r.requestAPI(1-previous.Slot, defaultTimeout, "/v1/switchover", fields{}); err == nil || !strings.Contains(err.Error(), "not_active") {
				break
			}
		}
		r.waitForTakeover(previous)
		time.Sleep(100 * time.Millisecond)
		if closeCount := m.countClosedSessions(); closeCount > 0 {
			t.Fatalf("attempt %d: the second request returned the error %v, %d sessions closed and %d routes were deleted, expected a refusal or 0",
				attempt, err, closeCount, m.countStableWithdrawals())
		}
	}
}

func TestSwitchoverRequestDuringTakeover(t *testing.T) { runSecondSwitchoverRequest(t, 0) }

func TestSwitchoverRequestDuringTakeoverControl(t *testing.T) {
	runSecondSwitchoverRequest(t, 200*time.Millisecond)
}

// measureCardLogSize returns the total size of the cards' logs. It grows when a card times the active processor out.
func (r *router) measureCardLogSize() (byteCount int64) {
	for slot := range fullCardCount {
		if info, err := os.Stat(r.getStatePath(getMemberName(len(processorNames)+slot), "log")); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// runPauses stops the active processor until extraDuration after the first card has timed it out.
func runPauses(t *testing.T, extraDuration time.Duration) {
	const pauseCount = 20
	r, m := startSmallRouter(t)
	r.useHeartbeatTimeout()
	r.commitConfig()
	r.waitUntilReady()
	for range pauseCount {
		time.Sleep(300 * time.Millisecond)
		previous, closeCount, withdrawalCount := r.getRedundancy(), m.countClosedSessions(), m.countStableWithdrawals()
		pid, err := r.readPID(processorNames[previous.Slot])
		if err != nil {
			t.Fatal(err)
		}
		startTime, logSize := time.Now(), r.measureCardLogSize()
		syscall.Kill(pid, syscall.SIGSTOP)
		for r.measureCardLogSize() == logSize && time.Since(startTime) < 2*time.Second { //nolint:revive // A sleep would miss the window.
		}
		time.Sleep(extraDuration)
		syscall.Kill(pid, syscall.SIGCONT)
		duration := time.Since(startTime)
		time.Sleep(1200 * time.Millisecond)
		m.requireConvergence(30 * time.Second)
		r.waitUntilReady()
		if m.countClosedSessions() > closeCount {
			t.Errorf("a pause of %v closed %d protected sessions and deleted %d routes, expected 0 (epoch %d, then %d)", duration,
				m.countClosedSessions()-closeCount, m.countStableWithdrawals()-withdrawalCount, previous.Epoch.Counter, r.getRedundancy().Epoch.Counter)
		}
	}
}

func TestPauseNearHeartbeatTimeout(t *testing.T) { runPauses(t, 0) }

func TestPauseNearHeartbeatTimeoutControl(t *testing.T) { runPauses(t, 200*time.Millisecond) }

// runAttributeChangeWithStalledReader changes only attributes while the receiver does not read, and
// then requests a switchover. With isToggled, nonstop routing is disabled during the change.
func runAttributeChangeWithStalledReader(t *testing.T, isToggled bool) {
	const prefixCount = 60000
	r := newSerialFullRouter(t)
	m := newModel(r, prefixCount, 0)
	m.paddingCount = 60
	source, receiver := m.addPeer(64501, speakerOptions{}), m.addPeer(64502, speakerOptions{})
	announceAll := func(pathLength int) {
		for index := range prefixCount {
			source.setRoutes(pathLength, 0, index)
		}
	}
	setNonstopRouting := func(isEnabled bool) {
		if isToggled {
			r.config["bgp"].(fields)["nonstop_routing"] = isEnabled
			r.commitConfig()
		}
	}
	announceAll(2)
	m.startPeers()
	m.requireConvergence(30 * time.Second)
	r.waitUntilReady()

	setNonstopRouting(false)
	receiver.stallCount.Add(1)
	announceAll(3)
	time.Sleep(2 * time.Second)
	setNonstopRouting(true)
	time.Sleep(2 * time.Second)
	_, err := r.tryCommand("switchover")
	t.Logf("error of nsfr switchover: %v", err)
	time.Sleep(time.Second)
	receiver.stallCount.Add(-1)
	defer func() { assertEqual(t, "the number of closed sessions", m.countClosedSessions(), 0) }()
	m.requireConvergence(20 * time.Second)
}

func TestSwitchoverAfterReenablingNonstopRouting(t *testing.T) {
	runAttributeChangeWithStalledReader(t, true)
}

func TestSwitchoverAfterReenablingNonstopRoutingControl(t *testing.T) {
	runAttributeChangeWithStalledReader(t, false)
}

// runWithdrawalWhileNeighborRestarts measures a withdrawal between two protected sessions,
// after replaceActive. With restartsNeighbor, a third neighbor is disconnected and has stale routes.
func runWithdrawalWhileNeighborRestarts(t *testing.T, restartsNeighbor bool, replaceActive func(*router)) {
	r := newSerialFullRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, receiver, restarter := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	newcomer := r.addSpeaker(64504, speakerOptions{isOffline: true})
	prefixes := generatePrefixes(0, 101)
	source.announcePrefixes(prefixes[0])
	source.announcePrefixes(prefixes[1])
	restarter.announceRoutes(restarter.buildAttributes(wire.AFIIPv4, 65100), prefixes[1:]...)
	r.startRouter()
	waitForValue(t, "the receiver's route count", receiver.countRoutes, len(prefixes))
	r.waitUntilReady()
	if restartsNeighbor {
		restarter.disconnectSession()
	}
	time.Sleep(2 * time.Second)
	status := r.findActive()
	t.Logf("the restarter is %+v, ready is %t, and the unprotected sessions are %v", r.getNeighbor(restarter), status.Ready, status.Unprotected)
	replaceActive(r)
	startTime := time.Now()
	source.withdrawPrefixes(prefixes[0])
	waitUntil(t, time.Minute, "the withdrawal", func() bool { return receiver.getRoute(prefixes[0]) == nil })
	if delay := time.Since(startTime); delay > 2*time.Second {
		t.Errorf("the withdrawal arrived after %v, expected at most 2s", delay)
	}
	source.withdrawPrefixes(prefixes[1])
	source.announcePrefixes(prefixes[2])
	newcomer.setOffline(false)
	time.Sleep(10 * time.Second)
	assertEqual(t, "the presence of a prefix that still has the restarter's path", receiver.getRoute(prefixes[1]) != nil, true)
	assertEqual(t, "the port of a prefix with a new, shorter path", r.getFIB()[prefixes[2]], "port-1")
	assertEqual(t, "the route count of a new session", newcomer.countRoutes(), len(prefixes)-1)
	assertEqual(t, "the End-of-RIB count of a new session", newcomer.countEndOfRIBs(), 1)
}

// requestSwitchover accepts a refusal, since an unforced switchover is either refused or hitless.
func (r *router) requestSwitchover() {
	_, err := r.tryCommand("switchover")
	r.t.Logf("error of nsfr switchover: %v", err)
}

// killActive sends SIGKILL to the active processor regardless of `ready`.
func (r *router) killActive() { r.killProcesses(processorNames[r.getRedundancy().Slot]) }

func TestSwitchoverWhileNeighborRestarts(t *testing.T) {
	runWithdrawalWhileNeighborRestarts(t, true, (*router).requestSwitchover)
}

func TestSwitchoverWhileNeighborRestartsControl(t *testing.T) {
	runWithdrawalWhileNeighborRestarts(t, true, func(*router) {})
}

func TestCrashWhileNeighborRestarts(t *testing.T) {
	runWithdrawalWhileNeighborRestarts(t, true, (*router).killActive)
}

func TestCrashWhileNeighborRestartsControl(t *testing.T) {
	runWithdrawalWhileNeighborRestarts(t, false, (*router).killActive)
}

// TestTakeoverWithFaultOfUnusedCard combines the loss of the active processor with a fault of a card without ports, under churn.
func TestTakeoverWithFaultOfUnusedCard(t *testing.T) {
	const unusedCard = len(processorNames) + fullCardCount - 1
	r := newSerialFullRouter(t)
	proxies, m := r.addFabricProxies(), newModel(r, 5000, 1000)
	for index := range fullCardCount - 1 {
		m.addPeer(uint32(64501+index), speakerOptions{noGracefulRestart: true, holdTime: 3 * time.Second})
	}
	m.startPeers()
	for attempt := range getIntegerSetting("ATTEMPT_COUNT", 48) {
		m.requireConvergence(30 * time.Second)
		r.waitUntilReady()
		previous, closeCount := r.getRedundancy(), m.countClosedSessions()
		cardFault := []string{"kill", "pause", "stall", "reset"}[attempt%4]
		signal := []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM}[attempt%3]
		delay := []time.Duration{0, 60, 300, 900}[attempt/12%4] * time.Millisecond
		var running sync.WaitGroup
		running.Go(func() {
			for step := range 1000 {
				m.peers[step%len(m.peers)].setRoutes(rand.IntN(3)*2, 0, rand.IntN(len(m.prefixes)))
				time.Sleep(time.Millisecond)
			}
		})
		time.Sleep(100 * time.Millisecond)
		running.Go(func() {
			switch cardFault {
			case "kill":
				r.signalProcessIfRunning(getMemberName(unusedCard), syscall.SIGKILL)
			case "pause":
				r.signalProcessIfRunning(getMemberName(unusedCard), syscall.SIGSTOP)
				time.Sleep(2200 * time.Millisecond)
				r.signalProcessIfRunning(getMemberName(unusedCard), syscall.SIGCONT)
			case "stall":
				proxies[[2]int{previous.Slot, unusedCard}].stallTraffic(2200 * time.Millisecond)
			case "reset":
				proxies[[2]int{previous.Slot, unusedCard}].closeConnections()
			}
		})
		time.Sleep(delay)
		status := r.findActive()
		signalTime := formatTime()
		r.signalProcessIfRunning(processorNames[previous.Slot], signal)
		if signal == syscall.SIGSTOP {
			time.Sleep(2500 * time.Millisecond)
			r.signalProcessIfRunning(processorNames[previous.Slot], syscall.SIGCONT)
		}
		running.Wait()
		r.waitForTakeover(previous)
		if closeCount = m.countClosedSessions() - closeCount; closeCount > 0 {
			t.Errorf("card fault %q, and signal %q after %v at %s (ready %t, unprotected %v): %d sessions closed, expected 0",
				cardFault, signal, delay, signalTime, status.Ready, status.Unprotected, closeCount)
		}
	}
	assertEqual(t, "the violations", strings.Join(m.takeViolations(), "\n"), "")
}
