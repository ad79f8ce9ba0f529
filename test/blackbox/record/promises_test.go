//go:build blackbox

package record

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

func (r *router) assertDelay(description string, minDelay, maxDelay time.Duration, condition func() bool) {
	r.t.Helper()
	delay := measureDelay(maxDelay+10*time.Second, condition)
	if r.t.Logf("%s: %v", description, delay); delay < minDelay || delay > maxDelay {
		r.t.Errorf("%s took %v, expected %v to %v", description, delay, minDelay, maxDelay)
	}
}

// assertDeadline requires that condition becomes true from 200 ms before deadline until tolerance after it.
func (r *router) assertDeadline(description string, deadline time.Time, tolerance time.Duration, condition func() bool) {
	r.t.Helper()
	r.assertDelay(description, time.Until(deadline)-200*time.Millisecond, time.Until(deadline)+tolerance, condition)
}

// TestTimeLimits checks the promises with a time limit, one fault at a time.
func TestTimeLimits(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, getIntegerVariable("RECORD_NONSTOP", 1) == 1, 10*time.Second, 2000)
	r.initialSettings.UsesHeartbeatTimeout = true
	best, alternative, receiver := r.addSpeaker(speakerOptions{card: 0, hasBFD: true}), r.addSpeaker(speakerOptions{card: 1}), r.addSpeaker(speakerOptions{card: 2})
	best.addStableRoutes(0, 1000, 1)
	alternative.addStableRoutes(0, 500, 2)
	r.startConverged()
	r.startProbes([]*flow{{ingress: receiver}})
	settle := func() {
		r.requireConvergence("the previous step")
		r.waitUntil(30*time.Second, "readiness", r.isReady)
		time.Sleep(300 * time.Millisecond)
		r.prober.takeOutages(func(*flow, uint8) bool { return true })
	}
	assertOutage := func(description string, maxDuration time.Duration) {
		outages, _ := r.prober.takeOutages(func(_ *flow, egress uint8) bool { return egress != notReceived })
		for _, found := range outages {
			if t.Logf("%s: outage of %v", description, found.duration); found.duration > maxDuration {
				t.Errorf("%s: outage of %v, expected at most %v", description, found.duration, maxDuration)
			}
		}
	}

	for prefixIndex := 1000; prefixIndex < 1100; prefixIndex++ {
		alternative.addStableRoutes(prefixIndex, 1, 1)
		for deadline := time.Now().Add(5 * time.Second); !receiver.hasRoute(prefixIndex) && time.Now().Before(deadline); {
			time.Sleep(100 * time.Microsecond)
		}
		if _, err := getValue[fibEntry](r, 2+receiver.card, "/v1/fib/"+getPrefix(prefixIndex).Addr().String()); err != nil {
			t.Errorf("the receiver's card has no FIB entry for the advertised prefix %v: %v", getPrefix(prefixIndex), err)
		}
	}

	slot := r.findActive()
	r.pauseMember(slot)
	r.assertDelay("takeover after SIGSTOP", 0, 1500*time.Millisecond, func() bool {
		status, _ := getValue[redundancyStatus](r, 1-slot, "/v1/role")
		return status.Role == "active"
	})
	r.assertDelay("replacement of a stopped processor", 20*time.Second, 36*time.Second, r.isReady)
	settle()

	slot = r.findActive()
	heal := r.cutFabric(slot, 6, 7, 8, 9)
	r.assertDelay("resignation with half of the cards", 0, 4*time.Second, func() bool { return r.findActive() == 1-slot })
	heal()
	settle()

	for _, injectFault := range []func(){r.killActive, func() { r.killBothProcessors()() }, func() { time.AfterFunc(6*time.Second, r.holdMember(r.findActive())); r.killActive() }} {
		if !r.commitChange(func(next *settings) { next.Neighbors[receiver.index].Export = exportFiltered }, 4*time.Second) {
			t.Fatal("the commit failed")
		}
		deadline := time.Now().Add(4 * time.Second)
		time.Sleep(time.Second)
		injectFault()
		r.assertDeadline("rollback of the unconfirmed commit", deadline, time.Second, func() bool { return receiver.hasRoute(0) })
		settle()
	}

	resume, deadline := best.goOffline(false), time.Now().Add(r.gracePeriod)
	for range 3 {
		time.Sleep(2 * time.Second)
		r.killActive()
	}
	r.assertDeadline("withdrawal at the deadline after three crashes of the helper", deadline, 2*time.Second,
		func() bool { return receiver.countRoutesFrom(best.index) == 0 })
	resume()
	settle()

	for _, offset := range []time.Duration{-700 * time.Millisecond, -20 * time.Millisecond, 10 * time.Millisecond} {
		resume, deadline = best.goOffline(false), time.Now().Add(r.gracePeriod)
		slot = r.findActive()
		time.Sleep(r.gracePeriod + offset)
		heal = r.pauseMember(slot)
		r.assertDeadline("withdrawal at the deadline by a stopped helper", deadline, 2*time.Second,
			func() bool { return receiver.countRoutesFrom(best.index) == 0 })
		heal()
		resume()
		settle()
	}

	release, deadline := r.killBothProcessors(), time.Now().Add(r.gracePeriod)
	for _, arguments := range [][]string{{"show", "fib"}, {"show", "bfd"}, {"show", "cards"}} {
		if output, err := r.runCommand(arguments...); err != nil {
			t.Errorf("the command %v failed without a processor: %s", arguments, output)
		}
	}
	r.assertDeadline("expiry at the deadline without a processor", deadline, 300*time.Millisecond,
		func() bool { return r.countFIBEntries(5, best) == 0 })
	release()
	settle()

	heal = r.cutFabric(2+best.card, 2+receiver.card)
	time.Sleep(4 * time.Second)
	assertOutage("cut between two cards", time.Second)
	heal()
	time.Sleep(3 * time.Second)
	settle()

	release = r.killBothProcessors()
	r.signalMember(2+best.card, syscall.SIGKILL)
	time.Sleep(3 * time.Second)
	assertOutage("card failure without a processor", 200*time.Millisecond)
	release()
	settle()

	for failureIndex := range 2 {
		time.Sleep(2 * time.Second)
		heal = r.cutAddresses(best.speakerHost.String())
		time.Sleep(time.Second)
		assertOutage("link failure that BFD detects", 500*time.Millisecond)
		if heal(); failureIndex == 1 {
			r.killActive()
			r.assertDelay("hold-down of the port through a takeover", 7900*time.Millisecond, 13*time.Second,
				func() bool { return receiver.hasRoute(999) })
		}
		settle()
	}
}

// TestFullScale kills the active processor in a burst, with 60 neighbors that each send RECORD_PREFIXES routes.
func TestFullScale(t *testing.T) {
	prefixCount := getIntegerVariable("RECORD_PREFIXES", 1_000_000)
	if !runInNamespace(t) {
		return
	}
	r, random := newRouter(t, getIntegerVariable("RECORD_NONSTOP", 1) == 1, 120*time.Second, prefixCount), rand.New(rand.NewPCG(1, 0))
	r.minRequestTimeout = 20 * time.Second
	var generators sync.WaitGroup
	for index := range 60 {
		s := r.addSpeaker(speakerOptions{card: index % cardCount})
		generators.Go(func() {
			for prefixIndex := range prefixCount {
				s.table[prefixIndex] = route{version: uint32(1 + prefixIndex/16), pathLength: 5}
			}
		})
	}
	generators.Wait()
	r.generateTables(random)
	r.startConverged()
	go r.runChurn(random)
	for range 2 {
		paths, slot := r.rankPaths(r.initialSettings), r.findActive()
		r.changesPerSecond.Store(20000)
		time.Sleep(3 * time.Second)
		resume := r.pauseMember(1 - slot)
		time.Sleep(400 * time.Millisecond)
		r.signalMember(slot, syscall.SIGKILL)
		resume()
		time.Sleep(time.Second)
		r.changesPerSecond.Store(0)
		r.assertDelay("the last End-of-RIB after the takeover", 0, 119*time.Second, func() bool {
			return !slices.ContainsFunc(r.speakers, func(s *speaker) bool {
				s.Mutex.Lock()
				defer s.Mutex.Unlock()
				return !s.IsEstablished || s.HasEndOfRIB != [2]bool{true, true}
			})
		})
		r.checkConvergence()
		(&episode{router: r, processorFaultCount: 1}).checkRecord(r.initialSettings, paths)
		r.flushViolations("the takeover")
		r.waitUntil(time.Minute, "readiness", r.isReady)
	}
}

// TestConfirmationRace confirms commits near their deadline during processor faults.
// An acknowledged confirmation must keep the revision, and a conflict must follow its rollback.
func TestConfirmationRace(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	r, random := startProtectedPair(t, 100), rand.New(rand.NewPCG(1, 0))
	deadline := time.Now().Add(time.Duration(getIntegerVariable("RECORD_SECONDS", 30)) * time.Second)
	var faults sync.WaitGroup
	defer faults.Wait()
	faults.Go(func() {
		names := []string{"kill-active", "kill-active", "kill-standby", "kill-twice", "kill-twice", "forced-switchover", "kill-with-lagging-standby"}
		for i := (injection{&episode{router: r}, rand.New(rand.NewPCG(2, 0))}); time.Now().Before(deadline); time.Sleep(i.chooseDuration(200, 2500)) {
			processorFaults[names[i.random.IntN(len(names))]](i)
			r.addCount("faults", 1)
		}
	})
	for time.Now().Before(deadline) {
		if !r.commitChange(func(*settings) {}, time.Second) {
			time.Sleep(5 * time.Millisecond)
			continue
		}
		_, pending, err := r.readConfig(r.findActive())
		if err != nil || pending.ConfirmDeadline.IsZero() {
			continue
		}
		time.Sleep(time.Until(pending.ConfirmDeadline) - time.Duration(random.IntN(20))*time.Millisecond)
		var status int
		r.waitUntil(30*time.Second, "the outcome of the confirmation", func() bool {
			status, _, _ = r.sendRequest(max(r.findActive(), 0), "/v1/config/confirm", fields{"revision": pending.Revision, "request_id": "confirm-" + pending.RequestID}, 3*time.Second)
			return status == 200 || status == 412
		})
		var current revisionRecord
		r.waitUntil(30*time.Second, "the config", func() bool { _, current, err = r.readConfig(r.findActive()); return err == nil })
		if r.addCount(fmt.Sprint("confirmations with status ", status), 1); (status == 200) != (current.Text == pending.Text) {
			t.Errorf("the confirmation of revision %d had status %d, and revision %d has its text: %t", pending.Revision, status, current.Revision, current.Text == pending.Text)
		}
	}
	faults.Wait()
	r.waitUntil(30*time.Second, "readiness", r.isReady)
	r.checkConfigRecord()
	r.flushViolations("the confirmations")
	t.Log(r.counters)
}

func TestTimeLimitsWithSilenceTimeout(t *testing.T) {
	TestTimeLimits(t)
}
