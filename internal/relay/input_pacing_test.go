package relay

import (
	"testing"
	"time"
)

func TestInputLimitAppliesOnlyToPacedNeighbors(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	neighborEnd, processorEnd := c.connectIncoming(c.neighbors[0])
	text := generateText(2 << 20)
	// At this rate the transfer would exceed the timeout of expectText.
	c.relay.SetInputMbps(0.001)
	writeInBackground(neighborEnd, text)
	c.expectText(processorEnd, text)

	c.relay.SetInputMbps(16)
	c.neighbors[0].BytesPerSecond = 1 << 30
	c.check(c.relay.SetNeighbors(c.neighbors))
	start := time.Now()
	writeInBackground(neighborEnd, text)
	c.expectText(processorEnd, text)
	// The first burst and the last read do not wait.
	if elapsed := time.Since(start); elapsed < 400*time.Millisecond {
		t.Errorf("2 MiB at 16 Mbit/s took %s", elapsed)
	}
}

func TestLowInputLimitPausesOnlyBriefly(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	c.relay.SetInputMbps(0.01)
	c.neighbors[0].BytesPerSecond = 1 << 20
	c.check(c.relay.SetNeighbors(c.neighbors))
	neighborEnd, processorEnd := c.connectIncoming(c.neighbors[0])
	// The limiter's first burst ends before pacedOffset.
	const pacedOffset = 128<<10 + 200
	text := generateText(1 << 20)
	writeInBackground(neighborEnd, text)
	c.expectText(processorEnd, text[:pacedOffset])
	c.relay.SetInputMbps(0)
	c.expectText(processorEnd, text[pacedOffset:])
}
