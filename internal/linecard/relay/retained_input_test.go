package relay

import (
	"testing"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/testutil"
)

func TestInputOutlastsItsConnectionUntilARetentionOmitsIt(t *testing.T) {
	c := newTestCard(t)
	neighborEnd, first, inputOffset := c.connectProtected(0)
	id := first.Status.ID
	if status := c.relay.Retain(firstEpoch, map[cardlink.ConnectionID]uint64{id: inputOffset}, id)[0]; status.Watermark != nil {
		t.Errorf("an unprotected connection reports the watermark %q, expected none", status.Watermark)
	}
	c.write(neighborEnd, "missed by the standby")
	c.expectText(first, "missed by the standby")
	c.relay.SetEpoch(secondEpoch, true)
	c.expectClosed(neighborEnd)
	testutil.WaitUntil(c, "the connection has ended", func() bool {
		c.relay.mutex.Lock()
		defer c.relay.mutex.Unlock()
		return len(c.relay.connections) == 0
	})

	readInput := func() (*cardlink.RelayConn, error) {
		return cardlink.DialRelay(c.Context(), c.endpoints[secondEpoch.Holder()], fabric.CardMember(0), cardlink.RelayRequest{
			Epoch: secondEpoch, Neighbor: c.neighbors[0].Address, Action: cardlink.RelayReadInput, ID: id, InputOffset: inputOffset,
		})
	}
	second, err := readInput()
	c.expectText(c.adopt(second, err), "missed by the standby")
	if state := second.Status.Inspection.State; state != cardlink.ConnectionReset {
		t.Errorf("the state is %d, expected %d", state, cardlink.ConnectionReset)
	}
	c.relay.Retain(secondEpoch, nil)
	if _, err := readInput(); err == nil {
		t.Error("the card has the input after a retention that omits it")
	}
}
