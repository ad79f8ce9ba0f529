package session_test

import (
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// runWithSavedState keeps the saved state in the options of the next peer.
func runWithSavedState(t *testing.T, test func(*fixture)) {
	runFixture(t, func(f *fixture) {
		f.options.SaveState = func(state fib.SessionState) { f.options.Adopted.State = state }
		test(f)
	})
}

func (f *fixture) replacePeer() {
	synctest.Wait()
	f.peer.Stop()
	takeQueued(f.calls)
	f.start()
}

func TestIdleTimeSurvivesATakeover(t *testing.T) {
	runWithSavedState(t, func(f *fixture) {
		f.establish()
		f.peer.Fail(bgp.NewNotification(bgp.MaximumPrefixesReached))
		f.replacePeer()
		f.sleepUntil(59 * time.Second)
		f.connectInbound().expectMessages("6/5")
		f.sleepUntil(time.Minute)
		f.establish()
	})
}

func TestTrialResumesAtOnceAfterATakeover(t *testing.T) {
	runWithSavedState(t, func(f *fixture) {
		f.options.Link = session.LinkBFDDown
		f.start()
		time.Sleep(10 * time.Second)
		for range 3 {
			neighbor := f.connectInbound()
			neighbor.send(f.open.Append(nil), keepalive)
			neighbor.expectMessages("OPEN", "KEEPALIVE")
			f.peer.SetLink(session.LinkHeldDown)
			time.Sleep(time.Minute)
			neighbor.expectMessages()
			f.expectCalls()
			f.options.Link = session.LinkHeldDown
			f.replacePeer()
		}
		neighbor := f.connectInbound()
		neighbor.send(f.open.Append(nil), keepalive)
		neighbor.expectMessages("OPEN", "KEEPALIVE")
		neighbor.send(update, endOfRIB)
		f.expectCalls()
		f.peer.SetLink(session.LinkUp)
		f.expectCalls("establish", "import 1", "end-of-rib ipv4")
	})
}

func TestGracefulClearSurvivesATakeover(t *testing.T) {
	runWithSavedState(t, func(f *fixture) {
		f.open.GracefulRestart = helperCapabilities["R bit of its start"]
		f.establish()
		f.peer.Clear(session.ClearGraceful)
		f.options.Adopted.StaleDeadlines[route.IPv4] = time.Now().Add(gracePeriod)
		f.replacePeer()
		f.establish()
	})
}

func TestBFDFailureIsSavedOnlyAfterItsEffect(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInspections(session.Inspection{IsOpen: true}, time.Second)
		f.options.SaveState = func(state fib.SessionState) {
			if state.BFDFailureCount > 0 {
				f.record("save")
			}
		}
		f.establish()
		f.peer.SetLink(session.LinkBFDDownDependent)
		f.peer.SetBFDFailureCount(1)
		f.expectCallsAt(time.Second, "close", "flush ipv4", "save")
	})
}
