package relay

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/wire/bgp"
)

func (c *testCard) expectInspection(epoch fabric.Epoch, processorEnd net.Conn, expected cardlink.Inspection) {
	c.Helper()
	request := cardlink.RelayRequest{
		Epoch: epoch, Neighbor: c.neighbors[0].Address, Action: cardlink.RelayInspect, ID: processorEnd.(*cardlink.RelayConn).Status.ID,
	}
	status, err := cardlink.CallRelay(c.Context(), c.endpoints[epoch.Holder()], fabric.CardMember(0), request)
	if err != nil || status.Inspection != expected {
		c.Errorf("the inspection is %+v with error %v, expected %+v", status.Inspection, err, expected)
	}
}

func TestUnprotectedConnectionOutlastsAStallTowardOneCard(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	neighborEnd, processorEnd := c.connectIncoming(c.neighbors[0])
	c.relay.SetLiveElsewhere(true)
	c.relay.SetEpoch(firstEpoch, false)
	time.Sleep(cardlink.ContinuationTimeout + 2*cutOffPollInterval)
	c.relay.SetEpoch(firstEpoch, true)
	c.expectRelayed(neighborEnd, processorEnd)

	c.relay.SetEpoch(firstEpoch, false)
	c.expectClosed(neighborEnd)
	c.relay.SetEpoch(firstEpoch, true)
	c.expectInspection(firstEpoch, processorEnd, cardlink.Inspection{State: cardlink.ConnectionReset})
}

func TestCardOrdersABFDFailureWithACloseBehindUnreadInput(t *testing.T) {
	t.Parallel()
	for _, closesFirst := range []bool{true, false} {
		c := newTestCard(t)
		neighborEnd, processorEnd, _ := c.connectWithParameters(cardlink.SessionParameters{MayRestart: true})
		text := generateText(8 << 20)
		c.check(neighborEnd.SetWriteDeadline(time.Now().Add(200 * time.Millisecond)))
		size, _ := io.WriteString(neighborEnd, text) // The timeout leaves every buffer full.
		if closesFirst {
			c.check(neighborEnd.Close())
		}
		c.relay.SetBFDFailureCounts(map[netip.Addr]uint64{c.neighbors[0].Address: 1})
		expected := cardlink.Inspection{MayRestart: true}
		if !closesFirst {
			expected.State, expected.WasOpenAtBFDFailure = cardlink.ConnectionOpen, true
		}
		c.expectInspection(firstEpoch, processorEnd, expected)

		_, expected.State = neighborEnd.Close(), cardlink.ConnectionClosed
		c.expectText(processorEnd, text[:size])
		c.expectClosed(processorEnd)
		c.expectInspection(firstEpoch, processorEnd, expected)
	}
}

func TestCardReportsAnEndOfTheSessionThatItDiscards(t *testing.T) {
	t.Run("at Retain", func(t *testing.T) { checkDiscardedSessionEnd(t, true) })
	t.Run("at the inspection", func(t *testing.T) { checkDiscardedSessionEnd(t, false) })
}

func checkDiscardedSessionEnd(t *testing.T, callsRetain bool) {
	for _, test := range []struct {
		lastMessage          []byte
		mayRestart, expected bool
	}{
		{hardReset, true, true}, {bgp.NewNotification(bgp.AdministrativeReset).Append(nil), true, false}, {nil, true, false}, {nil, false, true},
	} {
		c, parameters := newTestCard(t), restartParameters
		parameters.MayRestart = test.mayRestart
		neighborEnd, processorEnd, _ := c.connectWithParameters(parameters)
		input := encodeMessages("routes") + string(test.lastMessage)
		c.write(neighborEnd, input)
		c.check(neighborEnd.Close())
		c.expectText(processorEnd, input)
		c.expectClosed(processorEnd)
		c.relay.SetEpoch(secondEpoch, true)
		var inspected net.Conn = &cardlink.RelayConn{}
		if callsRetain {
			c.relay.Retain(secondEpoch, nil)
			inspected = processorEnd
		}
		c.expectInspection(secondEpoch, inspected, cardlink.Inspection{HasNeighborEndedSession: test.expected})
	}
}

func TestCardReportsANotificationOnAnOpenConnection(t *testing.T) {
	cease := bgp.NewNotification(bgp.AdministrativeReset).Append(nil)
	for _, test := range []struct {
		parameters   cardlink.SessionParameters
		notification []byte
		expected     bool
	}{{restartParameters, hardReset, true}, {restartParameters, cease, false}, {cardlink.SessionParameters{}, cease, true}, {cardlink.SessionParameters{}, nil, false}} {
		c := newTestCard(t)
		neighborEnd, processorEnd, _ := c.connectWithParameters(test.parameters)
		c.relay.mutex.Lock()
		aborted := c.relay.connections[processorEnd.Status.ID]
		c.relay.mutex.Unlock()
		aborted.mutex.Lock() // It keeps the input that relayInput reads out of the log.
		c.write(neighborEnd, encodeMessages("routes")+string(test.notification))
		time.Sleep(20 * time.Millisecond)
		aborted.abortLocked()
		aborted.mutex.Unlock()
		if actual := aborted.history.inspect(0, aborted.isOpen).Inspection.HasNeighborEndedSession; actual != test.expected {
			t.Errorf("HasNeighborEndedSession is %t for %+v", actual, test)
		}
	}
}
