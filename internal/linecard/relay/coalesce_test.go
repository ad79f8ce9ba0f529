package relay

import (
	"testing"
	"time"
)

func TestCoalescedStreamDeliversEverySmallMessageAndItsEnd(t *testing.T) {
	c := newTestCard(t)
	producer, consumer := c.connectIncoming(c.neighbors[0])
	c.relay.SetInputDelay(20 * time.Millisecond)
	for range 3 * undelayedReadCount {
		c.write(producer, "UPDATE")
		c.expectText(consumer, "UPDATE")
	}
	c.write(producer, "NOTIFICATION")
	c.check(producer.Close())
	c.expectText(consumer, "NOTIFICATION")
	c.expectClosed(consumer)
}
