package relay

import (
	"bytes"
	"io"
	"math"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/bgp"
)

// connectProtected returns an established connection whose input is retained from its current end.
func (c *testCard) connectProtected(holdTime time.Duration) (neighborEnd net.Conn, processorEnd *cardlink.RelayConn, inputOffset uint64) {
	c.Helper()
	return c.connectWithParameters(cardlink.SessionParameters{HoldTime: holdTime, ShutdownNotification: []byte("Cease")})
}

func (c *testCard) connectWithParameters(parameters cardlink.SessionParameters) (neighborEnd net.Conn, processorEnd *cardlink.RelayConn, inputOffset uint64) {
	c.Helper()
	neighborEnd, relayed := c.connectIncoming(c.neighbors[0])
	processorEnd, _ = relayed.(*cardlink.RelayConn)
	c.write(processorEnd, string(cardlink.AppendWatermark(cardlink.AppendSessionParameters(nil, parameters), []byte("first"))))
	testutil.WaitUntil(c, "the card has the watermark", func() bool {
		status := c.relay.Retain(firstEpoch, map[cardlink.ConnectionID]uint64{processorEnd.Status.ID: math.MaxUint64})[0]
		inputOffset = status.InputStart
		return status.Watermark != nil
	})
	return neighborEnd, processorEnd, inputOffset
}

func (c *testCard) requestContinuation(id cardlink.ConnectionID, inputOffset uint64) (*cardlink.RelayConn, error) {
	return cardlink.DialRelay(c.Context(), c.endpoints[secondEpoch.Holder()], fabric.CardMember(0), cardlink.RelayRequest{
		Epoch: secondEpoch, Neighbor: c.neighbors[0].Address, Action: cardlink.RelayContinue, ID: id, InputOffset: inputOffset,
	})
}

func TestSuccessorGetsRetainedInputAndNoPartialOutput(t *testing.T) {
	c := newTestCard(t)
	neighborEnd, first, inputOffset := c.connectProtected(0)
	c.write(neighborEnd, "acknowledged, read by the first")
	c.expectText(first, "acknowledged, read by the first")
	inputOffset += uint64(len("acknowledged, "))
	c.relay.Retain(firstEpoch, map[cardlink.ConnectionID]uint64{first.Status.ID: inputOffset})
	whole := encodeMessages("whole")
	c.write(first, whole+string(cardlink.AppendWatermark(nil, []byte("second")))+encodeMessages("partial")[:21])
	c.expectText(neighborEnd, whole)

	c.relay.SetEpoch(secondEpoch, true)
	_, _ = io.WriteString(first, "rtial")
	c.write(neighborEnd, ", sent to nobody")
	for _, refusedOffset := range []uint64{inputOffset - 1, 1 << 60} {
		if _, err := c.requestContinuation(first.Status.ID, refusedOffset); err == nil || !strings.Contains(err.Error(), "retained range") {
			t.Errorf("input offset %d got %v", refusedOffset, err)
		}
	}
	second, err := c.requestContinuation(first.Status.ID, inputOffset)
	c.expectText(c.adopt(second, err), "read by the first, sent to nobody")
	if watermark := string(second.Status.Watermark); watermark != "second" {
		t.Errorf("the watermark is %q, expected the last one", watermark)
	}
	c.expectRelayed(neighborEnd, second)
}

func TestSuccessorSeesTheEndOfInputThatArrivedWithoutAProcessor(t *testing.T) {
	c := newTestCard(t)
	neighborEnd, first, inputOffset := c.connectProtected(0)
	c.relay.SetEpoch(secondEpoch, true)
	c.write(neighborEnd, "NOTIFICATION")
	c.check(neighborEnd.Close())
	second := c.adopt(c.requestContinuation(first.Status.ID, inputOffset))
	c.expectText(second, "NOTIFICATION")
	c.expectClosed(second)
}

func TestCardSendsKeepalivesAndThenClosesWithoutASuccessor(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	neighborEnd, _, _ := c.connectProtected(300 * time.Millisecond)
	lossTime := time.Now()
	c.relay.SetEpoch(firstEpoch, false)
	received, _ := io.ReadAll(neighborEnd)
	if elapsed := time.Since(lossTime); elapsed < cardlink.ContinuationTimeout || elapsed > 2*time.Second {
		t.Errorf("the connection closed after %s", elapsed)
	}
	if count := len(received) / bgp.HeaderLength; count < 3 || !bytes.Equal(received, bytes.Repeat(bgp.AppendKeepalive(nil), count)) {
		t.Errorf("the neighbor received %x, expected at least 3 KEEPALIVEs and nothing else", received)
	}
}

func TestFirstRetentionResetsWhatWasNotContinued(t *testing.T) {
	c := newTestCard(t)
	neighborEnd, first, inputOffset := c.connectProtected(0)
	c.relay.SetEpoch(secondEpoch, true)
	c.relay.Retain(secondEpoch, nil)
	if _, err := c.requestContinuation(first.Status.ID, inputOffset); err == nil {
		t.Error("the connection was continued")
	}
	c.expectClosed(neighborEnd)
}

func TestLastRetentionOfADeadProcessorKeepsTheConnection(t *testing.T) {
	c := newTestCard(t)
	neighborEnd, first, inputOffset := c.connectProtected(0)
	c.relay.SetEpoch(firstEpoch, false)
	c.relay.Retain(firstEpoch, map[cardlink.ConnectionID]uint64{first.Status.ID: inputOffset})
	c.relay.SetEpoch(secondEpoch, true)
	c.relay.Retain(firstEpoch, nil)
	c.expectRelayed(neighborEnd, c.adopt(c.requestContinuation(first.Status.ID, inputOffset)))
}

func TestNotificationOvertakesQueuedOutputAtAMessageBoundary(t *testing.T) {
	c := newTestCard(t)
	neighborEnd, processorEnd, _ := c.connectProtected(0)
	table, notification := encodeMessages(generateText(32<<20)), bgp.NewNotification(bgp.AdministrativeReset).Append(nil)
	writeInBackground(processorEnd, table)
	c.expectText(neighborEnd, table[:100])
	c.check(processorEnd.Terminate(notification))
	rest, err := io.ReadAll(neighborEnd)
	c.check(err)
	updates, hasNotification := strings.CutSuffix(table[:100]+string(rest), string(notification))
	if size, _ := bgp.SkipUpdates([]byte(updates)); !hasNotification || size != len(updates) || size > 2<<20 || updates != table[:size] {
		t.Errorf("the neighbor got %d bytes, %d of them in whole UPDATEs, and the NOTIFICATION: %t", len(updates), size, hasNotification)
	}
}

func TestStoppedCardSendsTheShutdownNotification(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	neighborEnd, _, _ := c.connectProtected(0)
	c.check(c.relay.Close())
	c.expectText(neighborEnd, "Cease")
}

func TestKernelEnforcesTheSendHoldTime(t *testing.T) {
	c := newTestCard(t)
	_, processorEnd, _ := c.connectProtected(90 * time.Second)
	c.relay.mutex.Lock()
	defer c.relay.mutex.Unlock()
	c.check(configureConn(c.relay.connections[processorEnd.Status.ID].neighborSide, func(s socket) error {
		milliseconds, err := unix.GetsockoptInt(int(s), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		if milliseconds != 480_000 {
			t.Errorf("TCP_USER_TIMEOUT is %d ms, expected 480 s", milliseconds)
		}
		return err
	}))
}

func TestMalformedOutputEndsOnlyItsConnection(t *testing.T) {
	c := newTestCard(t)
	otherEnd, otherProcessorEnd := c.connectIncoming(c.neighbors[1])
	for _, output := range [][]byte{bgp.AppendHeader(nil, bgp.TypeUpdate, 3), bgp.AppendHeader(nil, cardlink.TypeSessionParameters, bgp.HeaderLength)} {
		neighborEnd, processorEnd := c.connectIncoming(c.neighbors[0])
		c.write(processorEnd, string(output))
		c.expectClosed(neighborEnd)
	}
	c.expectRelayed(otherEnd, otherProcessorEnd)
}

func TestInputLogIsBounded(t *testing.T) {
	var log inputLog
	log.append([]byte("not retained"))
	log.retainFrom(0)
	log.append(make([]byte, cardlink.MaxRetainedInput+1))
	if start := log.getStart(); start != uint64(len("not retained"))+1 {
		t.Errorf("the log starts at %d", start)
	}
}
