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

func TestConnectionOfPreviousProcessHasEndedByTheCardsStart(t *testing.T) {
	t.Parallel()
	const minAge, unknownID = 50 * time.Millisecond, 12345
	startTime := time.Now()
	c := newTestCard(t)
	time.Sleep(minAge)
	request := cardlink.RelayRequest{Epoch: firstEpoch, Neighbor: c.neighbors[0].Address, Action: cardlink.RelayInspect, ID: unknownID}
	status, err := cardlink.CallRelay(c.Context(), c.endpoints[firstEpoch.Holder()], fabric.CardMember(0), request)
	c.check(err)
	if status.CloseAge < minAge || status.CloseAge > time.Since(startTime) {
		t.Errorf("the close has age %s, expected %s to %s", status.CloseAge, minAge, time.Since(startTime))
	}
}
