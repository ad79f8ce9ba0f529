//go:build blackbox

package record

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// starveFirstCard makes card 0 share a CPU with RECORD_BUSY_COUNT busy processes for at most duration.
func (r *router) starveFirstCard(duration time.Duration) (stop func()) {
	niceValue := getIntegerVariable("RECORD_BUSY_NICE", -20)
	stops := []func(){r.starveMember(2, niceValue, duration)}
	for range getIntegerVariable("RECORD_BUSY_COUNT", 6) - 1 {
		stops = append(stops, r.startBusyLoop(niceValue, duration))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// startTakeoverBesideStarvedCard kills the active processor while card 0 lacks CPU time for duration.
// Card 0 has only an idle protected session. The caller has added the speakers of the other cards.
func startTakeoverBesideStarvedCard(r *router, isStarved bool, duration time.Duration) (stop func()) {
	r.addSpeaker(speakerOptions{card: 0})
	r.startConverged()
	stop = func() {}
	if isStarved {
		stop = r.starveFirstCard(duration)
	}
	time.Sleep(time.Second)
	r.killActive()
	return stop
}

// A slow card delays only its own neighbors, also after a crash.
func TestStarvedCardDelaysNoOtherWithdrawal(t *testing.T) { runWithdrawalBesideStarvedCard(t, true) }
func TestStarvedCardDelaysNoOtherWithdrawalControl(t *testing.T) {
	runWithdrawalBesideStarvedCard(t, false)
}

func runWithdrawalBesideStarvedCard(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	source, receiver := r.addSpeaker(speakerOptions{card: 1, holdSeconds: 9}), r.addSpeaker(speakerOptions{card: 2, holdSeconds: 3})
	source.addStableRoutes(0, 1000, 1)
	defer startTakeoverBesideStarvedCard(r, isStarved, 40*time.Second)()
	time.Sleep(500 * time.Millisecond)
	source.setRoute(0, route{})
	delay := measureDelay(38*time.Second, func() bool { return !receiver.hasRoute(0) })
	if t.Logf("the withdrawal took %v", delay); delay > 5*time.Second {
		t.Errorf("the withdrawal from card 1 to card 2 took %v, expected at most 5 s", delay)
	}
	time.Sleep(2 * time.Second)
	for _, s := range []*speaker{source, receiver} {
		if routeEvents, disconnects := s.takeEvents(); len(routeEvents) > 1 || len(disconnects) > 0 {
			t.Errorf("speaker %d has %d route events and the disconnects %v, expected at most 1 and none", s.index, len(routeEvents), disconnects)
		}
	}
}

// P5: the routes of a neighbor on a healthy card end at its Restart Time.
func TestStarvedCardDelaysNoOtherExpiry(t *testing.T)        { runExpiryBesideStarvedCard(t, true) }
func TestStarvedCardDelaysNoOtherExpiryControl(t *testing.T) { runExpiryBesideStarvedCard(t, false) }

func runExpiryBesideStarvedCard(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	const restartSeconds = 5
	r := newRouter(t, true, 120*time.Second, 1000)
	source, receiver := r.addSpeaker(speakerOptions{card: 1, restartSeconds: restartSeconds}), r.addSpeaker(speakerOptions{card: 2})
	source.addStableRoutes(0, 1000, 1)
	defer startTakeoverBesideStarvedCard(r, isStarved, 40*time.Second)()
	time.Sleep(2 * time.Second)
	source.goOffline(true)
	delay := measureDelay(38*time.Second, func() bool { return !receiver.hasRoute(0) })
	if t.Logf("the expiry took %v", delay); delay > (restartSeconds+2)*time.Second {
		t.Errorf("the routes were withdrawn %v after the close, expected at most 2 s after the Restart Time of %d s", delay, restartSeconds)
	}
}

// P1, P2: a neighbor on a healthy card that restarts within its Restart Time keeps its routes.
func TestStarvedCardBlocksNoOtherRestart(t *testing.T)        { runRestartBesideStarvedCard(t, true) }
func TestStarvedCardBlocksNoOtherRestartControl(t *testing.T) { runRestartBesideStarvedCard(t, false) }

func runRestartBesideStarvedCard(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	source, receiver := r.addSpeaker(speakerOptions{card: 1, restartSeconds: 10}), r.addSpeaker(speakerOptions{card: 2})
	source.addStableRoutes(0, 1000, 1)
	defer startTakeoverBesideStarvedCard(r, isStarved, 40*time.Second)()
	time.Sleep(2 * time.Second)
	time.AfterFunc(time.Second, source.goOffline(true))
	time.Sleep(1500 * time.Millisecond)
	delay := measureDelay(36*time.Second, func() bool {
		source.Mutex.Lock()
		defer source.Mutex.Unlock()
		return source.IsEstablished
	})
	if t.Logf("the reconnection took %v", delay); delay > 8*time.Second {
		t.Errorf("the reconnection took %v, expected it within the Restart Time of 10 s", delay)
	}
	time.Sleep(3 * time.Second)
	r.assertNoRouteEvents(receiver)
}

// P2: the sessions of a healthy card survive, however long the grace period is.
func TestStarvedCardExpiresNoOtherHoldTimer(t *testing.T)        { runLongWaitForStarvedCard(t, true) }
func TestStarvedCardExpiresNoOtherHoldTimerControl(t *testing.T) { runLongWaitForStarvedCard(t, false) }

func runLongWaitForStarvedCard(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 600*time.Second, 1000)
	source, receiver := r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2, holdSeconds: 9, noGracefulRestart: true})
	source.addStableRoutes(0, 1000, 1)
	defer startTakeoverBesideStarvedCard(r, isStarved, 145*time.Second)()
	if delay := measureDelay(140*time.Second, func() bool { return !receiver.hasRoute(0) }); !receiver.hasRoute(0) {
		_, disconnects := receiver.takeEvents()
		t.Errorf("the neighbor of card 2 has lost its routes %v after the crash, with the disconnects %v", delay, disconnects)
	}
}

// An unconfirmed commit rolls back on time.
func TestStarvedCardDelaysNoRollback(t *testing.T)        { runRollbackBesideStarvedCard(t, true) }
func TestStarvedCardDelaysNoRollbackControl(t *testing.T) { runRollbackBesideStarvedCard(t, false) }

func runRollbackBesideStarvedCard(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	const staticIndex = 7
	r := newRouter(t, true, 120*time.Second, 1000)
	r.addSpeaker(speakerOptions{card: 0})
	receiver := r.addSpeaker(speakerOptions{card: 2})
	r.startConverged()
	changed, path := r.initialSettings, filepath.Join(t.TempDir(), "router.yaml")
	changed.HasStaticRoutes = true
	if err := os.WriteFile(path, []byte(r.renderConfig(changed)), 0o600); err != nil {
		t.Fatal(err)
	}
	deadline := time.Now().Add(6 * time.Second)
	if output, err := r.runCommand("config", "commit", path, "--confirmed", "6s"); err != nil {
		t.Fatal(err, output)
	}
	r.waitUntil(2*time.Second, "the static route", func() bool { return receiver.hasRoute(staticIndex) && r.isReady() })
	if isStarved {
		defer r.starveFirstCard(40 * time.Second)()
	}
	time.Sleep(time.Second)
	r.killActive()
	pollCondition(38*time.Second, func() bool { return !receiver.hasRoute(staticIndex) })
	if delay := time.Since(deadline); delay > 10*time.Second {
		t.Errorf("the unconfirmed route was announced until %v after the deadline, expected at most 10 s", delay)
	} else {
		t.Logf("the rollback took %v", delay)
	}
}

// The routes of a failed link on a healthy card are withdrawn.
func TestStarvedCardDelaysNoOtherClose(t *testing.T)        { runCloseBesideStarvedCard(t, true) }
func TestStarvedCardDelaysNoOtherCloseControl(t *testing.T) { runCloseBesideStarvedCard(t, false) }

func runCloseBesideStarvedCard(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	source, receiver := r.addSpeaker(speakerOptions{card: 1, hasBFD: true}), r.addSpeaker(speakerOptions{card: 2})
	source.addStableRoutes(0, 1000, 1)
	defer startTakeoverBesideStarvedCard(r, isStarved, 40*time.Second)()
	time.Sleep(3 * time.Second)
	r.cutAddresses(source.routerHost.String(), source.speakerHost.String())
	delay := measureDelay(36*time.Second, func() bool { return !receiver.hasRoute(0) })
	if t.Logf("the withdrawal took %v", delay); delay > 15*time.Second {
		t.Errorf("the routes of the failed link were announced for %v, expected at most 15 s", delay)
	}
}

// P2: the neighbor of the starved card restarts gracefully, and no neighbor loses a route.
func TestTakeoverWithoutStarvedCardKeepsRoutes(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	own, other := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1})
	own.addStableRoutes(0, 500, 1)
	other.addStableRoutes(500, 500, 1)
	stop := startTakeoverBesideStarvedCard(r, true, 30*time.Second)
	time.Sleep(12 * time.Second)
	stop()
	r.requireConvergence("the takeover")
	r.assertNoRouteEvents(own)
	r.assertNoRouteEvents(other)
}

// An unforced switchover is refused, or delays no neighbor of a healthy card.
func TestSwitchoverBesideStarvedCard(t *testing.T)        { runSwitchoverBesideStarvedCard(t, true) }
func TestSwitchoverBesideStarvedCardControl(t *testing.T) { runSwitchoverBesideStarvedCard(t, false) }

func runSwitchoverBesideStarvedCard(t *testing.T, isStarved bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	r.addSpeaker(speakerOptions{card: 0})
	source, receiver := r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	source.addStableRoutes(0, 1000, 1)
	r.startConverged()
	if isStarved {
		defer r.starveFirstCard(50 * time.Second)()
	}
	time.Sleep(8 * time.Second)
	isReady := r.isReady()
	time.AfterFunc(time.Second, func() { source.setRoute(0, route{}) })
	startTime := time.Now()
	output, err := r.runCommand("switchover")
	t.Logf("ready was %t, and the switchover printed %q with error %v", isReady, output, err)
	pollCondition(38*time.Second-time.Since(startTime), func() bool { return !receiver.hasRoute(0) })
	if delay := time.Since(startTime) - time.Second; delay > 5*time.Second {
		t.Errorf("the withdrawal from card 1 to card 2 took %v, expected at most 5 s", delay)
	}
}
