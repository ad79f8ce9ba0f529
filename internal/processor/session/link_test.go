package session_test

import (
	"testing"
	"time"

	"nsfr/internal/processor/session"
)

func TestBFDFailureWithoutCBitCountsWhenTheRestartEnds(t *testing.T) {
	failDuringRestart := func(f *fixture) *remote {
		f.startNeighborRestart()
		neighbor := f.establish()
		f.sleepUntil(10 * time.Second)
		f.peer.SetLink(session.LinkBFDDownDependent)
		return neighbor
	}
	runNamedFixture(t, "at End-of-RIB", func(f *fixture) {
		failDuringRestart(f).send(endOfRIB)
		f.expectCalls("end-of-rib ipv4", "close", "flush ipv4")
	})
	runNamedFixture(t, "at the deadline", func(f *fixture) {
		neighbor := failDuringRestart(f)
		f.expectCallsAt(gracePeriod, "sweep ipv4", "close", "flush ipv4")
		neighbor.expectMessages("6/9")
	})
}

func TestBFDOfARestartingNeighborHasTimeToComeUp(t *testing.T) {
	for name, test := range map[string]struct {
		// The neighbor reconnects at 0 s and sends End-of-RIB at endOfRIBTime.
		endOfRIBTime, failureTime time.Duration
		failure                   session.LinkState
		expectedResetTime         time.Duration
	}{
		"silent since before the reconnection": {0, -1, session.LinkBFDDownDependent, 2 * time.Second},
		"timeout after a quick restart":        {0, 150 * time.Millisecond, session.LinkBFDDownDependent, 2 * time.Second},
		"Down reported before End-of-RIB":      {10 * time.Second, 9900 * time.Millisecond, session.LinkBFDRestarting, 11900 * time.Millisecond},
		"Down reported after End-of-RIB":       {10 * time.Second, 10050 * time.Millisecond, session.LinkBFDRestarting, 12050 * time.Millisecond},
	} {
		for _, comesUp := range []bool{true, false} {
			runNamedFixture(t, name, func(f *fixture) {
				f.startNeighborRestart()
				fail := func() { f.peer.SetLink(test.failure) }
				if test.failureTime < 0 {
					fail()
				} else {
					time.AfterFunc(test.failureTime, fail)
				}
				neighbor := f.establish()
				f.sleepUntil(test.endOfRIBTime)
				neighbor.send(endOfRIB)
				f.expectCalls("end-of-rib ipv4")
				if !comesUp {
					f.expectCallsAt(test.expectedResetTime, "close", "flush ipv4")
					return
				}
				f.sleepUntil(test.expectedResetTime - time.Millisecond)
				f.peer.SetLink(session.LinkUp)
				f.expectCallsAt(time.Hour)
				fail() // The restart is over, and excludes no later failure.
				f.expectCalls("close", "flush ipv4")
			})
		}
	}
}

func TestNewestConnectionWaitsUntilTheLinkIsUp(t *testing.T) {
	for _, link := range []session.LinkState{
		session.LinkDown, session.LinkBFDDown, session.LinkBFDDownDependent, session.LinkBFDRestarting, session.LinkHeldDown,
	} {
		runFixture(t, func(f *fixture) {
			f.options.Config.Passive = false
			f.start()
			f.acceptOutbound().completeHandshake()
			f.peer.SetLink(link)
			f.expectCalls("close", "flush ipv4")
			time.Sleep(5 * time.Second)
			abandoned, neighbor := f.connectInbound(), f.connectInbound()
			neighbor.send(f.open.Append(nil), keepalive)
			time.Sleep(4 * time.Second)
			abandoned.expectMessages("6/7")
			neighbor.expectMessages()
			f.expectStatus("Idle without a dial", func(s session.Status) bool { return s.State == session.StateIdle && len(f.dials) == 0 })
			f.peer.SetLink(session.LinkUp)
			neighbor.expectMessages("OPEN", "KEEPALIVE")
			f.expectCalls("establish")
		})
	}
}

func TestTrialConnectionsLetANeighborStartBFD(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.establish()
		f.peer.SetLink(session.LinkBFDDown)
		f.expectCalls("close", "flush ipv4")
		startTrial := func(trialTime time.Duration) *remote {
			neighbor := f.connectInbound()
			neighbor.send(f.open.Append(nil), keepalive)
			f.sleepUntil(trialTime - time.Millisecond)
			neighbor.expectMessages()
			f.sleepUntil(trialTime)
			neighbor.expectMessages("OPEN", "KEEPALIVE")
			neighbor.send(keepalive, update, endOfRIB)
			return neighbor
		}
		for _, trialTime := range []time.Duration{10 * time.Second, 33 * time.Second, 76 * time.Second, 139 * time.Second} {
			neighbor := startTrial(trialTime)
			f.sleepUntil(trialTime + 3*time.Second - time.Millisecond)
			neighbor.expectMessages()
			f.sleepUntil(trialTime + 3*time.Second)
			neighbor.expectMessages("6/9")
		}
		neighbor := startTrial(202 * time.Second)
		f.peer.SetLink(session.LinkHeldDown)
		f.expectCallsAt(time.Hour)
		neighbor.expectMessages()
		f.peer.SetLink(session.LinkUp)
		f.expectCalls("establish", "import 1", "end-of-rib ipv4")
		f.peer.SetLink(session.LinkBFDDown)
		f.expectCalls("close", "flush ipv4")
	})
}

func TestUnstableLinkGetsNoTrialConnection(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.options.Link = session.LinkHeldDown
		f.start()
		f.connectInbound().send(f.open.Append(nil), keepalive)
		for range 90 {
			f.peer.SetLink(session.LinkBFDDown)
			time.Sleep(300 * time.Millisecond)
			f.peer.SetLink(session.LinkHeldDown)
			time.Sleep(700 * time.Millisecond)
		}
		f.expectCalls()
	})
}

func TestInternalSessionOutlastsOnlyAShortFailureThatTookThePortDown(t *testing.T) {
	runInternal := func(name string, test func(*fixture, *remote)) {
		runNamedFixture(t, name, func(f *fixture) {
			f.options.Config.NeighborAS, f.open.AS = f.options.Config.LocalAS, f.options.Config.LocalAS
			test(f, f.establish())
		})
	}
	runInternal("a short failure, then a long one", func(f *fixture, _ *remote) {
		f.peer.SetLink(session.LinkBFDDown)
		time.Sleep(time.Second)
		f.peer.SetLink(session.LinkUp)
		time.Sleep(9 * time.Second)
		f.peer.SetLink(session.LinkBFDDown)
		f.expectCallsAt(12*time.Second, "close", "flush ipv4")
	})
	runInternal("the link is then held down", func(f *fixture, _ *remote) {
		f.peer.SetLink(session.LinkBFDDown)
		f.expectCalls()
		f.peer.SetLink(session.LinkHeldDown)
		f.expectCalls("close", "flush ipv4")
	})
	runInternal("the connection ends too", func(f *fixture, neighbor *remote) {
		f.peer.SetLink(session.LinkBFDDown)
		f.expectCalls()
		neighbor.close()
		f.expectCalls("close", retained, "flush ipv4")
	})
	runInternal("the port forwards until the session ends", func(f *fixture, _ *remote) {
		f.peer.SetLink(session.LinkBFDDownDependent)
		f.expectCalls("close", "flush ipv4")
	})
}
