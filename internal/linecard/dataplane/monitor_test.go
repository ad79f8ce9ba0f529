package dataplane

import (
	"testing"

	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/testutil"
)

func (r *testRouter) expectFabricStatus(expected FabricStatus) {
	r.Helper()
	testutil.WaitUntil(r, "the probes have their expected result", func() bool { return r.planes[0].GetFabricStatus() == expected })
}

func TestSilentPathIsFoundByItsTrafficAndHeals(t *testing.T) {
	r := newTestRouter(t)
	silent := r.planes[1]
	silent.options.Loop.Unwatch(silent.fabricConn.GetDescriptor())
	r.sendProbe(newProbe("10.1.0.1", 64, 8))
	r.expectRoute("10.2.0.1", card2Port)
	r.expectFabricStatus(FabricStatus{Cut: newCardSet(1)})
	r.expectDrops(0, "fabric_unanswered", 1)
	r.check(silent.options.Loop.Watch(silent.fabricConn.GetDescriptor()))
	r.expectFabricStatus(FabricStatus{})
}

func TestPathThatDeliversOnlyPacketsIsNotCut(t *testing.T) {
	r := newTestRouter(t)
	// This socket stands for card 0, and sends no probe.
	r.check(r.planes[0].Close())
	sender, err := udpbatch.Listen(r.options.Cards[0], udpbatch.Options{})
	r.check(err)
	defer sender.Close()
	var encoded [headerSize]byte
	header{port: card1Port}.encode(&encoded, r.planes[1].authenticator)
	sendDatagram(sender, newProbe("10.1.0.1", 64, 8).Append(encoded[:]), r.options.Cards[1])
	r.neighbors[ingressPort] = sender
	if reply, _ := decodeHeader(r.receive(ingressPort).Payload, r.planes[1].authenticator); reply != (header{kind: kindReply, sender: 1}) {
		t.Errorf("card 1 sent %+v, expected a reply", reply)
	}
}

func TestOnlyACardThatKeepsConfirmingCountsAsProgrammed(t *testing.T) {
	r := newTestRouter(t)
	r.planes[0].ConfigureProbes(ProbeSettings{Polled: newCardSet(1, 2)})
	r.planes[1].ConfigureProbes(ProbeSettings{IsProgrammed: true})
	testutil.WaitUntil(t, "a card counts as programmed", func() bool {
		r.planes[2].ConfigureProbes(ProbeSettings{IsProgrammed: true})
		return r.planes[0].GetFabricStatus().Programmed != 0
	})
	if status := r.planes[0].GetFabricStatus(); status.Programmed != newCardSet(2) {
		t.Errorf("the status is %+v, expected only card 2 as programmed", status)
	}
	r.expectFabricStatus(FabricStatus{})
}

func TestOnlyACardWithALaterSequenceIsAhead(t *testing.T) {
	r := newTestRouter(t)
	const sequence = 1<<32 - 1 // The next one wraps around in the header.
	r.planes[0].ConfigureProbes(ProbeSettings{Polled: newCardSet(1, 2), Sequence: sequence})
	testutil.WaitUntil(t, "only card 2 is ahead", func() bool {
		r.planes[1].ConfigureProbes(ProbeSettings{IsProgrammed: true, Sequence: sequence})
		r.planes[2].ConfigureProbes(ProbeSettings{IsProgrammed: true, Sequence: sequence + 1})
		return r.planes[0].GetFabricStatus() == FabricStatus{Programmed: newCardSet(1, 2), Ahead: newCardSet(2)}
	})
}

func TestCardWithoutHeartbeatsAnswersUntilItDies(t *testing.T) {
	r := newTestRouter(t)
	r.planes[0].ConfigureProbes(ProbeSettings{Silent: newCardSet(1)})
	r.expectFabricStatus(FabricStatus{Answering: newCardSet(1)})
	r.check(r.planes[1].Close())
	r.expectFabricStatus(FabricStatus{Cut: newCardSet(1)})
}
