package relay

import (
	"net"
	"testing"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/testutil"
)

// A starved processor does not end a connection that its neighbor has closed, and a takeover cannot harm that any more.
func TestClosedConnectionDependsOnNoProcessor(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	neighborEnd, processorEnd := c.connectIncoming(c.neighbors[0])
	c.write(processorEnd, string(cardlink.AppendSessionParameters(nil, cardlink.SessionParameters{})))
	testutil.WaitUntil(t, "an unprotected session without graceful restart depends on the processor", c.relay.DependsOnProcessor)
	c.check(neighborEnd.(*net.TCPConn).CloseWrite())
	c.expectClosed(processorEnd)
	if c.relay.DependsOnProcessor() {
		t.Error("DependsOnProcessor returned true after the neighbor's close")
	}
}
