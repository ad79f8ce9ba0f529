//go:build blackbox

package router

import (
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// handoverBed is a router with two cards, whose neighbors have BFD and delete its routes when their sessions end.
type handoverBed struct {
	*router
	source, receiver *speaker
	bfdPeers         []*bfdPeer
	prefixes         []netip.Prefix
	stopProbes       func() (sentCount, receivedCount int64)
}

func newHandoverBed(r *router, prefixCount int) *handoverBed {
	r.setCardCount(2)
	b := &handoverBed{router: r, prefixes: generatePrefixes(0, prefixCount)}
	b.source = r.addSpeaker(64501, speakerOptions{noGracefulRestart: true})
	b.receiver = r.addSpeaker(64502, speakerOptions{readBytesPerSecond: 1 << 30})
	for slot, s := range r.speakers {
		s.port["card"] = slot
		b.bfdPeers = append(b.bfdPeers, s.addBFDPeer(300*time.Millisecond))
	}
	return b
}

func (b *handoverBed) start() {
	b.startWithoutProbes()
	b.stopProbes = startProbes(b.receiver, b.source, b.prefixes[0].Addr())
}

func (b *handoverBed) startWithoutProbes() {
	b.startRouter()
	b.source.sendFullTable(b.prefixes)
	b.waitForRouteCount(len(b.prefixes))
	for _, peer := range b.bfdPeers {
		waitUntil(b.t, defaultTimeout, "BFD Up", peer.isUp)
	}
	b.waitUntilReady()
}

func (b *handoverBed) waitForRouteCount(expected int) {
	b.t.Helper()
	pollCondition(time.Minute, func() bool { return b.receiver.countRoutes() == expected || b.receiver.countDisconnects() > 0 })
	assertEqual(b.t, "the receiver's route count", b.receiver.countRoutes(), expected)
}

// startChurn withdraws and announces all but the probed prefix. stopChurn returns with all of them announced.
func (b *handoverBed) startChurn(pause time.Duration) (stopChurn func()) {
	stop := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for {
			b.source.sendWithdrawals(b.prefixes[1:])
			b.source.sendFullTable(b.prefixes[1:])
			select {
			case <-stop:
				return
			case <-time.After(pause):
			}
		}
	})
	return func() {
		close(stop)
		group.Wait()
		b.waitUntilIdle(b.receiver)
	}
}

// handOver requires that the card has a new process, which then holds the pid file.
func (b *handoverBed) handOver(slot int) {
	b.t.Helper()
	type process struct{ PID int }
	successor := queryJSON[process](b.router, "upgrade", "card", strconv.Itoa(slot))[0]
	waitUntil(b.t, defaultTimeout, "the successor's pid file", func() bool {
		pid, _ := b.readPID(fmt.Sprint("card-", slot))
		return pid == successor.PID
	})
}

func (b *handoverBed) requireNoEffect() {
	b.t.Helper()
	b.waitForRouteCount(len(b.prefixes))
	assertEqual(b.t, "the FIB's size", b.countFIBEntries(), len(b.prefixes))
	sentCount, receivedCount := b.stopProbes()
	assertEqual(b.t, "the received probe count", receivedCount, sentCount)
	for index, s := range b.speakers {
		s.requireFirstSession()
		assertEqual(b.t, "the number of BFD failures", b.bfdPeers[index].getState().failureCount, 0)
	}
	assertEqual(b.t, "the number of faults of cards", len(b.listLogLines(`"WARN","msg":"card is down`, "out of service", "cannot open")), 0)
}

func (b *handoverBed) setFailpoint(name string) (remove func()) {
	path := b.getStatePath("card-0", "failpoint-"+name)
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		b.t.Fatal(err)
	}
	return func() { os.Remove(path) }
}

// holdHandover starts a handover of card 0 that waits at step until finishHandover. It may succeed or fail.
func (b *handoverBed) holdHandover(step string) (finishHandover func()) {
	remove := b.setFailpoint("handover-" + step + "-blocks")
	countStarts := func() int { return len(b.listLogLines("handover started")) }
	startCount := countStarts()
	var command sync.WaitGroup
	command.Go(func() {
		_, err := b.tryCommand("upgrade", "card", "0")
		b.t.Log(step, err)
	})
	waitForValue(b.t, "the number of handovers", countStarts, startCount+1)
	time.Sleep(150 * time.Millisecond)
	return func() {
		remove()
		command.Wait()
	}
}

func checkRepeatedHandovers(r *router, prefixCount, handoverCount int, churnPause time.Duration) {
	b := newHandoverBed(r, prefixCount)
	b.start()
	stopChurn := b.startChurn(churnPause)
	for round := range handoverCount {
		b.handOver(round % 2)
		time.Sleep(time.Duration(round%4) * 40 * time.Millisecond)
	}
	stopChurn()
	b.requireNoEffect()
}

func TestHandoversUnderChurn(t *testing.T) {
	checkRepeatedHandovers(newRouter(t), 20_000, 24, 50*time.Millisecond)
}

func TestHandoversWithoutNonstopRouting(t *testing.T) {
	r := newRouter(t)
	r.setNonstopRouting(false)
	checkRepeatedHandovers(r, 50_000, 12, 100*time.Millisecond)
}

// TestHandoverWithOutputBacklog has full socket buffers from the processor to a neighbor that does not read.
func TestHandoverWithOutputBacklog(t *testing.T) {
	b := newHandoverBed(newRouter(t), 300_000)
	table := b.prefixes
	b.prefixes = table[:1]
	b.start()
	b.receiver.setOptions(func(options *speakerOptions) { options.isReadPaused = true })
	b.source.sendFullTable(table)
	b.waitForPathCount(time.Minute, len(table))
	for range 3 {
		time.Sleep(300 * time.Millisecond)
		b.handOver(1)
	}
	b.receiver.setOptions(func(options *speakerOptions) { options.isReadPaused = false })
	b.prefixes = table
	b.requireNoEffect()
}

// TestTakeoverAfterHandover needs the retained input, the watermarks and the journal of the successors.
func TestTakeoverAfterHandover(t *testing.T) {
	b := newHandoverBed(newRouter(t), 20_000)
	b.start()
	stopChurn := b.startChurn(200 * time.Millisecond)
	for round := range 4 {
		b.waitUntilReady()
		previous := b.getRedundancy()
		b.handOver(round % 2)
		b.killProcesses(processorNames[previous.Slot])
		b.waitForTakeover(previous)
	}
	stopChurn()
	b.requireNoEffect()
}

// TestTakeoverAtEachStepOfAHandover holds the handover at a step, and kills the active processor.
func TestTakeoverAtEachStepOfAHandover(t *testing.T) {
	b := newHandoverBed(newRouter(t), 5_000)
	b.useFailpointsBinary()
	b.start()
	stopChurn := b.startChurn(100 * time.Millisecond)
	for _, step := range []string{"new-built", "old-drained", "old-frozen", "new-ready", "old-committed"} {
		b.waitUntilReady()
		previous := b.getRedundancy()
		finishHandover := b.holdHandover(step)
		b.killProcesses(processorNames[previous.Slot])
		time.Sleep(30 * time.Millisecond)
		finishHandover()
		b.waitForTakeover(previous)
	}
	stopChurn()
	b.requireNoEffect()
}

func TestCardGoesOnWhenItsSuccessorFails(t *testing.T) {
	b := newHandoverBed(newRouter(t), 20_000)
	b.useFailpointsBinary()
	b.start()
	stopChurn := b.startChurn(50 * time.Millisecond)
	pid, _ := b.readPID("card-0")
	for _, step := range []string{"started", "built", "received", "imported", "ready", "imported-blocks", "ready-blocks"} {
		remove := b.setFailpoint("handover-new-" + step)
		if _, err := b.tryCommand("upgrade", "card", "0"); err == nil || !strings.Contains(err.Error(), "the successor has") {
			t.Fatalf("at the step %s, the handover has the result %v, expected a failure of the successor", step, err)
		}
		remove()
	}
	finishHandover := b.holdHandover("old-commit")
	waitUntil(t, defaultTimeout, "the successor's timeout", func() bool { return len(b.listLogLines("has not committed")) > 0 })
	finishHandover()
	currentPID, _ := b.readPID("card-0")
	assertEqual(t, "the card's pid", currentPID, pid)
	b.handOver(0)
	stopChurn()
	b.requireNoEffect()
}

// TestLossOfTheOldProcessIsAtWorstACrash also requires that the supervisor replaces an adopted successor, and stops one.
func TestLossOfTheOldProcessIsAtWorstACrash(t *testing.T) {
	r := newRouter(t)
	r.useFailpointsBinary()
	b := newHandoverBed(r, 1000)
	b.source.announcePrefixes(b.prefixes...)
	b.startWithoutProbes()
	for _, step := range []string{"old-started", "old-drained", "old-frozen", "old-commit", "old-committed", "new-committed"} {
		b.waitUntilReady()
		disconnectCount := b.source.countDisconnects()
		b.setFailpoint("handover-" + step)
		b.runCommand("upgrade", "card", "0")
		if step != "old-committed" {
			waitUntil(t, defaultTimeout, "the end of the session", func() bool { return b.source.countDisconnects() > disconnectCount })
		}
		waitUntil(t, defaultTimeout, "the session and BFD", func() bool { return b.source.isEstablished() && b.bfdPeers[0].isUp() })
		waitUntil(t, defaultTimeout, "the routes", func() bool { return b.countFIBEntries() == len(b.prefixes) })
		b.waitForRouteCount(len(b.prefixes))
	}
	b.receiver.requireFirstSession()
	b.handOver(0)
	pid, _ := b.readPID("card-0")
	b.stopSupervisor(syscall.SIGTERM)
	assertEqual(t, "the existence of the card's process", syscall.Kill(pid, 0) == nil, false)
}

// TestHardClearDuringAHandover ends a session while the card's relay is suspended.
func TestHardClearDuringAHandover(t *testing.T) {
	b := newHandoverBed(newRouter(t), 1000)
	b.useFailpointsBinary()
	b.startWithoutProbes()
	for index, step := range []string{"old-drained", "old-frozen", "new-ready", "old-committed"} {
		b.waitUntilReady()
		finishHandover := b.holdHandover(step)
		var command sync.WaitGroup
		command.Go(func() {
			if _, err := b.tryCommand("clear", "bgp", b.source.neighbor["address"].(netip.Addr).String(), "hard"); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(150 * time.Millisecond)
		finishHandover()
		command.Wait()
		waitForValue(t, "the number of NOTIFICATIONs", b.source.countNotifications, index+1)
		waitUntil(t, defaultTimeout, "the next session", b.source.isEstablished)
	}
	b.receiver.requireFirstSession()
}

// TestHandoverKeepsAHoldDown also requires that a successor detects BFD failures, and counts the earlier ones.
func TestHandoverKeepsAHoldDown(t *testing.T) {
	b := newHandoverBed(newRouter(t), 10)
	b.startWithoutProbes()
	isShown := func(text string) func() bool {
		return func() bool { return strings.Contains(b.describeCommand("show", "cards"), text) }
	}
	for _, reason := range []string{"BFD is down", "held down"} {
		waitUntil(t, defaultTimeout, "the session", b.source.isEstablished)
		b.handOver(0)
		b.bfdPeers[0].setStopped(true)
		waitUntil(t, defaultTimeout, reason, isShown(reason))
		b.handOver(0)
		assertEqual(t, "the presence of "+reason, isShown(reason)(), true)
		b.bfdPeers[0].setStopped(false)
		waitUntil(t, defaultTimeout, "BFD Up", b.bfdPeers[0].isUp)
	}
	upTime := time.Now()
	time.Sleep(3 * time.Second)
	b.handOver(0)
	waitUntil(t, defaultTimeout, "the end of the hold", func() bool { return !isShown("held down")() })
	if holdTime := time.Since(upTime); holdTime < 7*time.Second || holdTime > 10500*time.Millisecond {
		t.Errorf("the port was held down for %v, expected 8 s", holdTime)
	}
	b.receiver.requireFirstSession()
}
