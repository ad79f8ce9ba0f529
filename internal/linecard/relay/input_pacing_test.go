package relay

import (
	"maps"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// newPacedCard returns a card whose first neighbor is subject to inputMbps.
func newPacedCard(t *testing.T, inputMbps float64) *testCard {
	t.Helper()
	c := newTestCard(t)
	c.relay.SetInputMbps(inputMbps)
	c.neighbors[0].BytesPerSecond = 1 << 20
	c.check(c.relay.SetNeighbors(c.neighbors))
	return c
}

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
	c := newPacedCard(t, 0.01)
	neighborEnd, processorEnd := c.connectIncoming(c.neighbors[0])
	// The limiter's first burst ends before pacedOffset.
	const pacedOffset = 128<<10 + 200
	text := generateText(1 << 20)
	writeInBackground(neighborEnd, text)
	c.expectText(processorEnd, text[:pacedOffset])
	c.relay.SetInputMbps(0)
	c.expectText(processorEnd, text[pacedOffset:])
}

func TestReceiveWindowIsSetOnlyForANewRate(t *testing.T) {
	t.Parallel()
	c := newPacedCard(t, 16)
	c.connectIncoming(c.neighbors[0])
	c.relay.mutex.Lock()
	neighborSide := slices.Collect(maps.Values(c.relay.connections))[0].neighborSide
	c.relay.mutex.Unlock()
	c.check(neighborSide.SetReadBuffer(minPacedWindow / 4))
	for _, rateChange := range []int{0, 1} {
		c.neighbors[0].BytesPerSecond += rateChange
		c.check(c.relay.SetNeighbors(c.neighbors))
		c.check(configureConn(neighborSide, func(s socket) error {
			size, err := unix.GetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_RCVBUF)
			if isSet := size >= minPacedWindow; isSet != (rateChange != 0) {
				t.Errorf("SO_RCVBUF is %d after BytesPerSecond changed by %d", size, rateChange)
			}
			return err
		}))
	}
}
