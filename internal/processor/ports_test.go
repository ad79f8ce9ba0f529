package processor

import (
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fabric/fabrictest"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/session"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/route"
)

func TestFailureBetweenTwoReportsReachesTheSession(t *testing.T) {
	newLink := func(failureCount, cardLossCount uint64, isIndependent bool) link {
		state := cardlink.PortState{Name: "uplink"}
		state.Paths[route.IPv4] = cardlink.PathState{BFDFailureCount: failureCount, PeerIndependent: isIndependent}
		return link{PortState: state, cardLossCount: cardLossCount}
	}
	for name, test := range map[string]struct {
		previous, current link
		expected          session.LinkState
	}{
		"no failure":                {newLink(1, 1, true), newLink(1, 1, true), session.LinkUp},
		"failure before this epoch": {link{}, newLink(3, 0, true), session.LinkUp},
		"BFD failure":               {newLink(0, 0, true), newLink(1, 0, true), session.LinkBFDDown},
		"BFD failure without C bit": {newLink(0, 0, false), newLink(1, 0, false), session.LinkBFDRestarting},
		"card restart":              {newLink(2, 0, true), newLink(0, 1, true), session.LinkDown},
	} {
		if actual := test.current.withFailuresSince(test.previous).getSessionState(); actual != test.expected {
			t.Errorf("%s: the link state is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestSessionLearnsOfFailureWhileRIBIsBusy(t *testing.T) {
	endpoint := fabrictest.ListenAll(t, 1)[fabric.ProcessorMember(0)]
	a := &active{
		ctx: t.Context(), portsChanged: wait.NewSignal(),
		programmer: cardlink.NewProgrammer(t.Context(), endpoint, fabric.Epoch{Counter: 1}, slog.New(slog.DiscardHandler)),
	}
	a.igp = newIGP(a)
	n := &neighbor{peer: session.NewPeer(session.Options{Config: session.Config{Passive: true}}).Start()}
	defer n.peer.Stop()
	a.topology.Store(&topology{
		layout:    &layout{config: compiledConfig{Router: &config.Router{Neighbors: []config.Neighbor{{Address: n.address}}}}},
		neighbors: map[netip.Addr]*neighbor{n.address: n},
	})
	a.mutex.Lock() // It stands for a commit or a port change that waits for the RIB.
	defer a.mutex.Unlock()
	go a.watchCards()
	a.programmer.SetReachability(0, 0)
	testutil.WaitUntil(t, "the session is idle", func() bool { return n.peer.GetStatus().State == session.StateIdle })
}

// flushCounter is the Handler of a session that never connects.
type flushCounter struct {
	session.Handler
	count int
}

func (h *flushCounter) Flush(route.Family, string) { h.count++ }

func (*flushCounter) GetRestartFlags() session.RestartFlags { return session.RestartFlags{} }

func TestSessionFollowsEachReportOfItsFamily(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, current := &flushCounter{}, link{}.forNeighbor(netip.IPv6Loopback())
		n := &neighbor{link: current, peer: session.NewPeer(session.Options{
			Config: session.Config{Passive: true}, Handler: handler, Adopted: session.Adoption{Up: route.NewFamilySet(route.IPv6)},
		}).Start()}
		defer n.peer.Stop()
		for _, step := range []struct {
			name       string
			family     route.Family
			path       cardlink.PathState
			state      session.State
			reason     string
			flushCount int
		}{
			{"the other family fails", route.IPv4, cardlink.PathState{Down: true, BFDFailed: true, BFDFailureCount: 1}, session.StateRestarting, "", 0},
			{"a failure has begun and ended", route.IPv6, cardlink.PathState{BFDFailureCount: 1}, session.StateActive, "", 1},
			{"the card holds the link down", route.IPv6, cardlink.PathState{Down: true, BFDFailureCount: 2}, session.StateIdle, "held down", 1},
			{"the hold ends", route.IPv6, cardlink.PathState{BFDFailureCount: 2}, session.StateActive, "", 1},
		} {
			current.Paths[step.family] = step.path
			n.setLink(current)
			synctest.Wait()
			state, reason := n.peer.GetStatus().State, n.getLinkReason()
			if state != step.state || handler.count != step.flushCount || !strings.Contains(reason, step.reason) || (reason == "") != (step.reason == "") {
				t.Fatalf("%s: state %s with reason %q after %d flushes", step.name, state, reason, handler.count)
			}
		}
	})
}

func TestFailureWithoutAProcessorEndsTheRestart(t *testing.T) {
	for inheritedCount, expectedFlushCount := range map[uint64]int{1: 1, 2: 0, 3: 0} {
		synctest.Test(t, func(t *testing.T) {
			handler, current := &flushCounter{}, link{PortState: cardlink.PortState{Name: "uplink"}}
			current.Paths[route.IPv4] = cardlink.PathState{BFDFailureCount: 2, PeerIndependent: true}
			n := &neighbor{link: current, adopted: session.Adoption{Up: route.NewFamilySet(route.IPv4)}}
			n.inheritSessionState(fib.Neighbor{Session: fib.SessionState{BFDFailureCount: inheritedCount}})
			n.peer = session.NewPeer(session.Options{Config: session.Config{Passive: true}, Handler: handler, Adopted: n.adopted}).Start()
			defer n.peer.Stop()
			n.setLink(current)
			if synctest.Wait(); handler.count != expectedFlushCount {
				t.Errorf("an inherited count of %d causes %d flushes, expected %d", inheritedCount, handler.count, expectedFlushCount)
			}
		})
	}
}
