package relay

import (
	"testing"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/wire/bgp"
)

func TestInspectionReportsTheSendHoldTimer(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	neighborEnd, processorEnd, _ := c.connectProtected(90 * time.Second)
	defer neighborEnd.Close()
	c.relay.mutex.Lock()
	neighborSide := c.relay.connections[processorEnd.Status.ID].neighborSide
	c.relay.mutex.Unlock()
	c.check(tcp.SetDeliveryTimeout(neighborSide, 100*time.Millisecond))
	go func() {
		update := append(bgp.AppendHeader(nil, bgp.TypeUpdate, 4096), make([]byte, 4096-bgp.HeaderLength)...)
		for err := error(nil); err == nil; {
			_, err = processorEnd.Write(update)
		}
	}()
	c.expectClosed(processorEnd)
	c.expectInspection(firstEpoch, processorEnd, cardlink.Inspection{State: cardlink.ConnectionTimedOut})
}
