package session_test

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func TestCollisionKeepsConnectionOfHigherIdentifier(t *testing.T) {
	for neighborID, isOutboundKept := range map[string]bool{"192.0.2.1": true, "192.0.2.9": false, "192.0.2.5": false} {
		runNamedFixture(t, neighborID, func(f *fixture) {
			f.open.RouterID = netip.MustParseAddr(neighborID)
			f.startAfterTakeover()
			kept, closed := f.connectInbound(), f.acceptOutbound()
			if isOutboundKept {
				kept, closed = closed, kept
			}
			closed.send(f.open.Append(nil), keepalive)
			f.expectCalls()
			kept.completeHandshake()
			closed.expectMessages("OPEN", "6/7")
		})
	}
}

func TestUnansweredDialDelaysInboundHandshakeBriefly(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAfterTakeover()
		neighbor := f.connectInbound()
		neighbor.send(f.open.Append(nil), keepalive)
		f.expectCallsAt(time.Second, "establish")
		f.acceptOutbound().expectMessages("EOF")
		neighbor.expectMessages("OPEN", "KEEPALIVE")
	})
}

func TestOnlyAnUnchangedOpenMayBeRepeatedInOpenConfirm(t *testing.T) {
	runNamedFixture(t, "unchanged", func(f *fixture) {
		f.establish().close()
		f.expectCalls("close", retained)
		neighbor := f.connectInbound()
		neighbor.send(f.open.Append(nil), f.open.Append(nil), keepalive)
		neighbor.expectMessages("OPEN", "KEEPALIVE")
		f.expectCalls("establish")
	})
	for name, change := range map[string]func(*bgp.Open){
		"other hold time": func(open *bgp.Open) { open.HoldTime += time.Minute },
		"other AS":        func(open *bgp.Open) { open.AS++ },
	} {
		runNamedFixture(t, name, func(f *fixture) {
			f.start()
			neighbor := f.connectInbound()
			neighbor.send(f.open.Append(nil))
			change(&f.open)
			neighbor.send(f.open.Append(nil), keepalive)
			neighbor.expectMessages("OPEN", "KEEPALIVE", "5/2")
			f.expectCalls()
		})
	}
}

// delayStream copies source to destination with a random delay for each read.
func delayStream(destination, source net.Conn, seed uint64) {
	chunks := make(chan []byte, queueCapacity)
	go func() {
		defer close(chunks)
		for {
			chunk := make([]byte, bgp.MaxMessageLength)
			byteCount, err := source.Read(chunk)
			if err != nil {
				return
			}
			chunks <- chunk[:byteCount]
		}
	}()
	defer destination.Close()
	random := rand.New(rand.NewPCG(seed, 0))
	for chunk := range chunks {
		time.Sleep(drawDelay(random))
		_, _ = destination.Write(chunk) // Data for a closed connection is lost.
	}
}

// drawDelay is mostly short, and sometimes longer than the collision timeout.
func drawDelay(random *rand.Rand) time.Duration {
	return time.Duration(random.Int64N(int64(time.Millisecond) << random.IntN(13)))
}

func TestSimultaneousDialsEstablishExactlyOnce(t *testing.T) {
	for seed := range uint64(500) {
		runFixture(t, func(first *fixture) {
			second := newFixture(first.t)
			config := &second.options.Config
			config.LocalAS, config.NeighborAS, config.RouterID = config.NeighborAS, config.LocalAS, second.open.RouterID
			fixtures, started := []*fixture{first, second}, make(chan struct{})
			for index, f := range fixtures {
				random := rand.New(rand.NewPCG(seed, uint64(index)))
				f.options.Config.Passive = false
				f.options.Dial = func(context.Context) (net.Conn, error) {
					<-started
					dialed, dialedRelay := net.Pipe()
					accepted, acceptedRelay := net.Pipe()
					go delayStream(dialedRelay, acceptedRelay, random.Uint64())
					go delayStream(acceptedRelay, dialedRelay, random.Uint64())
					time.AfterFunc(drawDelay(random), func() { fixtures[1-index].peer.Accept(accepted) })
					time.Sleep(drawDelay(random))
					return dialed, nil
				}
				f.start()
			}
			close(started)
			time.Sleep(time.Minute)
			for _, f := range fixtures {
				if calls := takeQueued(f.calls); len(calls) != 1 {
					f.t.Errorf("seed %d: got %q, expected one establishment", seed, calls)
				}
			}
			first.peer.Stop()
			second.peer.Stop()
			time.Sleep(time.Minute) // The delayed streams drain.
		})
	}
}

func TestUnconfirmedSecondConnectionLeavesSessionAlone(t *testing.T) {
	runFixture(t, func(f *fixture) {
		neighbor := f.establish()
		for range 20 {
			f.connectInbound().expectMessages()
		}
		abandoned := f.connectInbound()
		abandoned.send(f.open.Append(nil))
		abandoned.expectMessages("OPEN")
		abandoned.close()
		f.connectInbound().send(make([]byte, bgp.HeaderLength))
		time.Sleep(time.Hour)
		neighbor.send(update)
		neighbor.expectMessages()
		f.expectCalls("import 1")
	})
}

func TestConfirmedSecondConnectionStartsRestart(t *testing.T) {
	runFixture(t, func(f *fixture) {
		previous := f.establish()
		f.establish("close", retained)
		previous.expectMessages("EOF")
		previous.send(update, endOfRIB)
		f.expectCalls()
	})
}

func TestSecondConnectionIsRejectedWithoutGracefulRestart(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.open.GracefulRestart.Families = route.FamilySet{}
		f.establish()
		second := f.connectInbound()
		second.send(f.open.Append(nil), keepalive)
		second.expectMessages("6/7")
		f.expectCalls()
	})
}

func TestHandshakeErrors(t *testing.T) {
	for code, buildInput := range map[string]func(bgp.Open) []byte{
		"2/2": func(open bgp.Open) []byte { open.AS++; return open.Append(nil) },
		"2/6": func(open bgp.Open) []byte { open.HoldTime = time.Second; return open.Append(nil) },
		"2/7": func(open bgp.Open) []byte { open.Families[route.IPv4] = false; return open.Append(nil) },
		"5/1": func(bgp.Open) []byte { return keepalive },
		"5/2": func(open bgp.Open) []byte { return append(open.Append(nil), update...) },
	} {
		runNamedFixture(t, code, func(f *fixture) {
			f.start()
			neighbor := f.connectInbound()
			neighbor.send(buildInput(f.open))
			if messages := takeQueued(neighbor.messages); messages[len(messages)-1] != code {
				f.t.Errorf("got messages %q", messages)
			}
			f.expectCalls()
			f.expectStatus("the reason", func(s session.Status) bool { return strings.Contains(s.LastError, code) })
		})
	}
}

func TestExportFollowsTheHandshake(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.onExport = func(writer io.Writer) error { _, err := writer.Write(endOfRIB); return err }
		f.start()
		neighbor := f.connectInbound()
		neighbor.send(f.open.Append(nil), keepalive)
		neighbor.expectMessages("OPEN", "KEEPALIVE", "UPDATE")
		f.expectStatus("a sent End-of-RIB", func(s session.Status) bool { return s.Families[route.IPv4].EndOfRIBSent })
	})
}
