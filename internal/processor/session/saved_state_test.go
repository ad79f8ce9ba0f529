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

func TestTrialSessionSurvivesATakeover(t *testing.T) {
	for _, isContinued := range []bool{true, false} {
		runWithSavedState(t, func(f *fixture) {
			f.options.Link = session.LinkBFDDown
			f.start()
			time.Sleep(10 * time.Second)
			f.establish()
			f.peer.SetLink(session.LinkHeldDown)
			f.options.Link, f.options.Adopted.Up = session.LinkHeldDown, onlyIPv4
			if isContinued {
				_, socket := f.newRemote()
				f.options.Adopted.Continued = &session.Continuation{Socket: socket, Negotiated: f.peer.GetStatus().Negotiated}
			}
			if f.replacePeer(); isContinued {
				f.expectCalls("establish")
			} else {
				f.establish()
			}
			f.expectCallsAt(time.Minute)
		})
	}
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
