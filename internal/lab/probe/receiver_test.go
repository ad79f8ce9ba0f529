package probe

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/config"
	"nsfr/internal/lab/record"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/packet"
)

// openLink returns a link without BFD, and its socket.
func openLink(t *testing.T, cardEndpoint netip.AddrPort) (*socket, *link) {
	transport := config.Transport{Local: drawEndpoint(), Remote: cardEndpoint}
	sockets := socketSet{}
	egress, err := sockets.addLink(t.Context(), LinkSettings{Packets: transport})
	if err != nil {
		t.Fatal(err)
	}
	return sockets[socketKey{local: transport.Local}], egress
}

// A probe can wait in its socket for idlePollRatio polls, during which its link may be cut or repaired.
func TestLinkCutDiscardsProbesByArrivalTime(t *testing.T) {
	card, cardEndpoint := listenOnLoopback(t)
	opened, egress := openLink(t, cardEndpoint)
	child := &server{links: map[int]*link{0: egress}, receiver: newReceiver(0, []*socket{opened})}
	deliverProbe := func(flow record.FlowID) {
		datagram := payload{flow: flow, isLast: true}.appendDatagram(nil, netip.MustParseAddr("192.0.2.1"))
		if _, err := card.WriteToUDPAddrPort(datagram, egress.Packets.Local); err != nil {
			t.Fatal(err)
		}
		testutil.WaitUntil(t, "the probe is queued", func() bool {
			size, err := unix.IoctlGetInt(opened.conn.GetDescriptor(), unix.SIOCINQ)
			return err == nil && size > 0
		})
	}

	deliverProbe(1)
	child.handleRequest(request{Cut: &linkCut{IsCut: true}})
	deliverProbe(2)
	child.handleRequest(request{Cut: &linkCut{IsCut: false}})
	deliverProbe(3)
	child.handleRequest(request{Cut: &linkCut{IsCut: true}})

	var received results
	child.receiver.moveResultsTo(&received, true)
	var flows []record.FlowID
	for _, arrival := range received.Arrivals {
		flows = append(flows, arrival.Flow)
	}
	if expected := []record.FlowID{1, 3}; !slices.Equal(flows, expected) {
		t.Errorf("flows %v arrived, expected %v", flows, expected)
	}
}

func TestEchoIsForwardedUnlessTheLinkIsCut(t *testing.T) {
	card, cardEndpoint := listenOnLoopback(t)
	opened, egress := openLink(t, cardEndpoint)
	receiver, endpoint := newReceiver(0, []*socket{opened}), netip.MustParseAddrPort("192.0.2.1:3785")
	echo := packet.UDP{Source: endpoint, Destination: endpoint, TTL: 255}
	for index, isCut := range []bool{true, false} {
		receiver.setLinkCut(egress, isCut)
		echo.Payload = []byte{byte(index)}
		if _, err := card.WriteToUDPAddrPort(echo.AppendEncapsulated(nil), egress.Packets.Local); err != nil {
			t.Fatal(err)
		}
		testutil.WaitUntil(t, "the echo is read", func() bool { return receiver.drain(opened) > 0 })
	}
	echo.TTL--
	buffer := make([]byte, maxDatagramSize)
	_ = card.SetReadDeadline(time.Now().Add(10 * time.Second)) // Read reports a closed socket.
	size, err := card.Read(buffer)
	if expected := echo.AppendEncapsulated(nil); err != nil || !slices.Equal(buffer[:size], expected) {
		t.Errorf("the card received %x with the error %v, expected %x", buffer[:size], err, expected)
	}
	if len(receiver.runs) > 0 {
		t.Errorf("the echoes were counted as probes: %v", receiver.runs)
	}
}
