package session_test

import (
	"bytes"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const holdTime = 9 * time.Second

func TestHoldTimerExpires(t *testing.T) {
	for hasNBit, expected := range map[bool]string{true: "retain ipv4 until 129.2s", false: "flush ipv4"} {
		runFixture(t, func(f *fixture) {
			f.open.HoldTime, f.open.GracefulRestart.Notification = holdTime, hasNBit
			neighbor := f.establish()
			time.Sleep(holdTime / 2)
			neighbor.send(keepalive[:10]) // Only a whole message restarts the timer.
			f.sleepUntil(holdTime + time.Second)
			neighbor.expectMessages("KEEPALIVE", "KEEPALIVE", "KEEPALIVE", "4/0")
			f.expectCalls("close", expected)
		})
	}
}

func TestBlockedImportStopsNeitherKeepalivesNorTheSession(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.open.HoldTime = holdTime
		f.onImport = func([]byte) error { time.Sleep(10 * holdTime); return nil }
		neighbor := f.establish()
		neighbor.send(update)
		neighbor.send(keepalive)
		neighbor.expectMessages(slices.Repeat([]string{"KEEPALIVE"}, 30)...)
		f.expectCalls()
	})
}

// faultySocket is the peer's end of a connection.
type faultySocket struct {
	net.Conn
	// isReadLate makes one Read time out although input may be pending, as it
	// does in a process that was descheduled.
	isReadLate atomic.Bool
	// blocked, once set, receives the writes. Nothing reads from it.
	blocked atomic.Pointer[net.Conn]
}

func (s *faultySocket) Read(buffer []byte) (int, error) {
	if s.isReadLate.Swap(false) {
		return 0, os.ErrDeadlineExceeded
	}
	return s.Conn.Read(buffer)
}

func (s *faultySocket) getWriter() net.Conn {
	if blocked := s.blocked.Load(); blocked != nil {
		return *blocked
	}
	return s.Conn
}

func (s *faultySocket) Write(data []byte) (int, error) { return s.getWriter().Write(data) }

func (s *faultySocket) SetWriteDeadline(deadline time.Time) error {
	return s.getWriter().SetWriteDeadline(deadline)
}

func (f *fixture) establishFaulty() (*remote, *faultySocket) {
	f.start()
	neighbor, socket := f.newRemote()
	faulty := &faultySocket{Conn: socket}
	f.peer.Accept(faulty)
	neighbor.completeHandshake()
	return neighbor, faulty
}

func TestSocketIsReadBeforeHoldTimerExpires(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.open.HoldTime = holdTime
		neighbor, socket := f.establishFaulty()
		socket.isReadLate.Store(true)
		neighbor.send(keepalive)
		neighbor.send(update)
		f.expectCalls("import 1")
	})
}

func TestMaximumPrefixesHoldsSessionIdleUntilCleared(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.onImport = func([]byte) error { return bgp.NewNotification(bgp.MaximumPrefixesReached) }
		neighbor := f.establish()
		neighbor.send(update, endOfRIB)
		neighbor.expectMessages("6/9")
		f.expectCalls("close", "flush ipv4")
		time.Sleep(30 * time.Second)
		f.connectInbound().expectMessages("6/5")
		f.expectStatus("Idle", func(s session.Status) bool {
			return s.State == session.StateIdle && strings.Contains(s.LastError, "6/1")
		})
		f.peer.Clear(session.ClearHard)
		f.establish()
	})
}

func TestRouteRefresh(t *testing.T) {
	runFixture(t, func(f *fixture) {
		neighbor := f.establish()
		for _, refresh := range []bgp.RouteRefresh{{}, {Family: route.IPv6}, {Subtype: bgp.RefreshBegin}, {Subtype: bgp.RefreshEnd}} {
			neighbor.send(refresh.Append(nil))
		}
		// Without enhanced route refresh, the subtype is a reserved field (RFC 2918).
		f.expectCalls("refresh ipv4", "refresh ipv4", "refresh ipv4")
		f.peer.Clear(session.ClearSoft)
		neighbor.expectMessages("ROUTE-REFRESH")
		f.expectCalls("refresh ipv4")
	})
}

func TestReconfigureResetsOnlyWhenNecessary(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.establish()
		config := f.options.Config
		config.GracePeriod, config.Passive = time.Minute, false
		f.peer.Reconfigure(config, "")
		f.expectCalls()
		config.Families = bothFamilies
		f.peer.Reconfigure(config, "")
		f.acceptOutbound().completeHandshake("close", "flush ipv4")
		f.expectStatus("both families", func(s session.Status) bool { return s.Negotiated.Families == bothFamilies })
	})
}

func TestImportReceivesWholeMessagesWhateverTheSegmentation(t *testing.T) {
	runFixture(t, func(f *fixture) {
		random := rand.New(rand.NewPCG(1, 1))
		var stream, expected, imported []byte
		for index := range 2000 {
			nlri := bytes.Repeat([]byte{8, byte(index)}, 1+random.IntN(32000>>random.IntN(15)+1))
			expected, stream = bgp.AppendWithdrawal(expected, route.IPv4, nlri), bgp.AppendWithdrawal(stream, route.IPv4, nlri)
			stream = append(stream, bytes.Repeat(keepalive, random.IntN(2))...)
		}
		f.onImport = func(updates []byte) error { imported = append(imported, updates...); return nil }
		for neighbor := f.establish(); len(stream) > 0; {
			size := min(len(stream), 1+random.IntN(1<<random.IntN(20)))
			neighbor.send(stream[:size])
			stream = stream[size:]
		}
		if f.expectCalls(); !bytes.Equal(imported, expected) {
			f.t.Errorf("imported %d bytes that differ from the %d sent", len(imported), len(expected))
		}
	})
}

// FuzzInput checks that no input prevents a later connection from working.
func FuzzInput(fuzzer *testing.F) {
	fuzzer.Add(slices.Concat(update, endOfRIB, keepalive, bgp.RouteRefresh{}.Append(nil)), true)
	fuzzer.Add(slices.Concat(newFixture(nil).open.Append(nil), keepalive, bgp.NewNotification(bgp.HardReset).Append(nil)), false)
	fuzzer.Fuzz(func(t *testing.T, input []byte, isEstablished bool) {
		runFixture(t, func(f *fixture) {
			f.start()
			neighbor := f.connectInbound()
			if isEstablished {
				neighbor.completeHandshake()
			}
			neighbor.send(input[:min(len(input), queueCapacity)])
			neighbor.close()
			time.Sleep(gracePeriod)
			takeQueued(f.calls)
			f.establish().send(update)
			f.expectCalls("import 1")
		})
	})
}

func TestFencedPeerLeavesAFailedConnectionToItsSuccessor(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var isFenced atomic.Bool
		f.options.IsFenced = isFenced.Load
		neighbor := f.establish()
		isFenced.Store(true)
		neighbor.close()
		f.expectCalls("close")
		f.expectStatus("Established", func(s session.Status) bool { return s.State == session.StateEstablished })
	})
}
