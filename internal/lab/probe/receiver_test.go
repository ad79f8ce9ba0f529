package probe

import (
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"nsfr/internal/config"
	"nsfr/internal/lab/record"
	"nsfr/internal/testutil"
)

// A probe can wait in its socket for idlePollRatio polls, during which its link may be cut or repaired.
func TestLinkCutDiscardsProbesByArrivalTime(t *testing.T) {
	card, cardEndpoint := listenOnLoopback(t)
	transport := config.Transport{Local: drawEndpoint(), Remote: cardEndpoint}
	opened, err := openSocket(t.Context(), transport.Local)
	if err != nil {
		t.Fatal(err)
	}
	egress, err := opened.addLink(linkSettings{Packets: transport, BFD: config.BFD{Disabled: true}}, nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	child := &server{links: map[int]*link{0: egress}, receiver: newReceiver(0, []*socket{opened})}
	deliverProbe := func(flow record.FlowID) {
		datagram := payload{flow: flow, isLast: true}.appendDatagram(nil, netip.MustParseAddr("192.0.2.1"))
		if _, err := card.WriteToUDPAddrPort(datagram, transport.Local); err != nil {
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
