package relay

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// encodeOpen returns an OPEN with graceful restart and the F bit, after edit.
func encodeOpen(edit func(*bgp.Open)) string {
	families := route.FamilySet{route.IPv4: true}
	open := bgp.Open{
		AS: 64500, HoldTime: 90 * time.Second, RouterID: netip.MustParseAddr("192.0.2.9"), Families: families, FourByteAS: true,
		GracefulRestart: bgp.GracefulRestart{Present: true, RestartTime: time.Minute, Families: families, Forwarding: families},
	}
	edit(&open)
	return string(open.Append(nil))
}

var usualOpen = encodeOpen(func(*bgp.Open) {})

// beginHandshake returns a connection on which the neighbor has sent "first", and the processor output.
func (c *testCard) beginHandshake(output string) (neighborEnd, processorEnd net.Conn) {
	c.Helper()
	neighborEnd, processorEnd = c.dialFromNeighbor(c.neighbors[0]), c.acceptOffer(firstEpoch, c.neighbors[0])
	c.write(neighborEnd, "first")
	c.expectText(processorEnd, "first")
	c.write(processorEnd, output)
	return neighborEnd, processorEnd
}

func TestSuccessorCompletesHandshake(t *testing.T) {
	watermark := string(cardlink.AppendWatermark(nil, nil))
	for name, test := range map[string]struct {
		sentOpen, controlOutput, nextOpen string
		isSilent                          bool
	}{
		"before the OPEN":      {nextOpen: usualOpen},
		"after the OPEN":       {sentOpen: usualOpen, nextOpen: usualOpen},
		"silent processor":     {sentOpen: usualOpen, nextOpen: usualOpen, isSilent: true},
		"before the retention": {sentOpen: usualOpen, controlOutput: watermark, nextOpen: usualOpen},
		"new R bit":            {sentOpen: usualOpen, nextOpen: encodeOpen(func(open *bgp.Open) { open.GracefulRestart.Restarted = true })},
	} {
		t.Run(name, func(t *testing.T) {
			card := newTestCard(t)
			neighborEnd, processorEnd := card.beginHandshake(test.sentOpen + test.controlOutput)
			card.expectText(neighborEnd, test.sentOpen)
			if !test.isSilent {
				card.check(processorEnd.Close())
			}
			card.relay.SetEpoch(secondEpoch, true)
			card.write(neighborEnd, "second")

			request := cardlink.RelayRequest{Epoch: secondEpoch, Neighbor: card.neighbors[0].Address, LacksRestartBit: test.sentOpen != ""}
			successorEnd := card.acceptRequest(request)
			card.expectText(successorEnd, "firstsecond")
			card.listenAsNeighbor(card.neighbors[0])
			if _, err := card.requestDial(secondEpoch, card.neighbors[0]); err == nil {
				t.Error("the card began a second handshake")
			}
			card.write(successorEnd, test.nextOpen)
			if test.sentOpen == "" {
				card.expectText(neighborEnd, test.nextOpen)
			}
			card.expectRelayed(neighborEnd, successorEnd)
		})
	}
}

// The neighbor's accept queue is full, so the dial lasts until the SYN is retransmitted.
func TestSuccessorInheritsDialInProgress(t *testing.T) {
	card := newTestCard(t)
	neighbor := card.neighbors[0]
	listening := card.listenAsNeighbor(neighbor)
	raw, err := listening.(*listener).SyscallConn()
	card.check(err)
	card.check(raw.Control(func(descriptor uintptr) { card.check(unix.Listen(int(descriptor), 0)) }))
	card.adopt(dialNeighbor(t.Context(), neighbor))
	go func() { _, _ = card.requestDial(firstEpoch, neighbor) }()
	testutil.WaitUntil(t, "the card dials", func() bool {
		card.relay.mutex.Lock()
		defer card.relay.mutex.Unlock()
		return card.relay.getHistory(neighbor.Address).dialCount > 0
	})

	card.relay.SetEpoch(secondEpoch, true)
	card.adopt(listening.Accept())
	if _, err := card.requestDial(secondEpoch, neighbor); err == nil {
		t.Fatal("the card began a second handshake")
	}
	card.expectRelayed(card.adopt(listening.Accept()), card.acceptOffer(secondEpoch, neighbor))
}

func TestHandshakeEndsIfSuccessorContradictsOpen(t *testing.T) {
	for name, edit := range map[string]func(*bgp.Open){
		"other hold time": func(open *bgp.Open) { open.HoldTime /= 2 },
		"lost F bit":      func(open *bgp.Open) { open.GracefulRestart.Forwarding = route.FamilySet{} },
	} {
		t.Run(name, func(t *testing.T) {
			card := newTestCard(t)
			neighborEnd, _ := card.beginHandshake(usualOpen)
			card.expectText(neighborEnd, usualOpen)
			card.relay.SetEpoch(secondEpoch, true)
			request := cardlink.RelayRequest{Epoch: secondEpoch, Neighbor: card.neighbors[0].Address, LacksRestartBit: true}
			card.write(card.acceptRequest(request), encodeOpen(edit)+string(bgp.AppendKeepalive(nil)))
			card.expectClosed(neighborEnd)
		})
	}
}

func TestConfirmedHandshakeIsNotOfferedAgain(t *testing.T) {
	card, output := newTestCard(t), usualOpen+string(bgp.AppendKeepalive(nil))
	neighborEnd, _ := card.beginHandshake(output)
	card.expectText(neighborEnd, output)
	card.relay.SetEpoch(secondEpoch, true)
	card.expectClosed(neighborEnd)
}

func TestHandshakeIsNotOfferedToTheProcessorThatDroppedIt(t *testing.T) {
	card := newTestCard(t)
	neighborEnd, processorEnd := card.beginHandshake("")
	card.check(processorEnd.Close())
	card.expectClosed(neighborEnd)
	if len(card.offers) > 0 {
		t.Error("the processor got the connection again")
	}
}
