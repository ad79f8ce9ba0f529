package relay

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestCoalescedStreamDeliversEverySmallMessageAndItsEnd(t *testing.T) {
	c := &testCard{TB: t}
	producer, source := c.connectPair()
	destination, consumer := c.connectPair()
	var delay atomic.Int64
	delay.Store(int64(20 * time.Millisecond))
	result := make(chan error)
	pacing := newUnpacedReads()
	pacing.delay = &delay
	go func() { result <- copyStream(destination, source, pacing) }()
	for range 3 * undelayedReadCount {
		c.write(producer, "UPDATE")
		c.expectText(consumer, "UPDATE")
	}
	c.write(producer, "NOTIFICATION")
	c.check(producer.Close())
	c.check(<-result)
	c.expectText(consumer, "NOTIFICATION")
}
