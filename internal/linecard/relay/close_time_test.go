package relay

import (
	"testing"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
)

func TestCardReportsTheAgeOfAClose(t *testing.T) {
	t.Parallel()
	const minAge = 50 * time.Millisecond
	c := newTestCard(t)
	neighborEnd, processorEnd := c.connectIncoming(c.neighbors[0])
	request := cardlink.RelayRequest{
		Epoch: firstEpoch, Neighbor: c.neighbors[0].Address, Action: cardlink.RelayInspect,
		ID: processorEnd.(*cardlink.RelayConn).Status.ID,
	}
	getCloseAge := func() time.Duration {
		status, err := cardlink.CallRelay(c.Context(), c.endpoints[firstEpoch.Holder()], fabric.CardMember(0), request)
		c.check(err)
		return status.CloseAge
	}
	if age := getCloseAge(); age != 0 {
		t.Errorf("an open connection has a close of age %s", age)
	}
	closeTime := time.Now()
	c.check(neighborEnd.Close())
	c.expectClosed(processorEnd)
	time.Sleep(minAge)
	if age := getCloseAge(); age < minAge || age > time.Since(closeTime) {
		t.Errorf("the close has age %s, expected %s to %s", age, minAge, time.Since(closeTime))
	}
}
