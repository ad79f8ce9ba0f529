package relay

import (
	"net"
	"sync/atomic"
	"testing"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/testutil"
)

func (c *testCard) suspend() *Suspension {
	c.Helper()
	suspension, err := c.relay.Suspend()
	c.check(err)
	return suspension
}

func TestSuspensionsLoseNoByte(t *testing.T) {
	c := newTestCard(t)
	neighborEnd, processorEnd, _ := c.connectProtected(0)
	text := generateText(8 << 20)
	writeInBackground(neighborEnd, text)
	writeInBackground(processorEnd, encodeMessages(text))
	const partSize = 256 << 10
	for input, output := text, encodeMessages(text); len(input) > 0; input, output = input[partSize:], output[partSize:] {
		suspension := c.suspend()
		suspension.connections[0].interruptRead()
		suspension.Resume()
		c.expectText(processorEnd, input[:partSize])
		c.expectText(neighborEnd, output[:partSize])
	}
}

func TestTerminationDuringASuspensionDeliversItsNotification(t *testing.T) {
	c := newTestCard(t)
	neighborEnd, processorEnd, _ := c.connectProtected(0)
	suspension := c.suspend()
	connection := suspension.connections[0]
	c.write(processorEnd, encodeMessages("discarded"))
	testutil.WaitUntil(t, "the card has kept the output", func() bool {
		connection.interruptRead()
		connection.writeMutex.Lock()
		defer connection.writeMutex.Unlock()
		return len(connection.unsent) > 0
	})
	writeInBackground(neighborEnd, generateText(1<<20))
	c.check(processorEnd.Terminate([]byte("Cease")))
	thaw, err := suspension.Freeze()
	thaw()
	if err == nil {
		t.Error("a relay with an ending connection can be exported")
	}
	suspension.Resume()
	c.expectText(neighborEnd, "Cease")
	c.expectClosed(neighborEnd)
}

// A frozen process reads the request, and exits without an answer.
func TestTerminationThatGetsNoAnswerIsRepeated(t *testing.T) {
	c := newTestCard(t)
	neighborEnd, processorEnd, _ := c.connectProtected(0)
	var requestCount atomic.Int32
	c.endpoints[fabric.CardMember(0)].Handle(fabric.ServiceRelay, func(conn net.Conn, from fabric.Member) {
		if requestCount.Add(1) > 1 {
			c.relay.Serve(conn, from)
		} else if _, err := cardlink.ReadRelayRequest(conn); err == nil {
			_ = conn.Close()
		}
	})
	c.check(processorEnd.Terminate([]byte("Cease")))
	c.expectText(neighborEnd, "Cease")
}
