package relay

import (
	"bytes"
	"io"
	"testing"
	"time"

	"net"
	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/platform/socketfilter"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/bgp"
)

var (
	hardReset         = bgp.NewNotification(bgp.AdministrativeShutdown).WrapInHardReset().Append(nil)
	restartParameters = cardlink.SessionParameters{GracefulRestart: true, ShutdownNotification: hardReset}
)

func TestHardResetReachesANeighborThatReadsLate(t *testing.T) {
	t.Parallel()
	for name, isStop := range map[string]bool{"hard clear": false, "stop of the card": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCard(t)
			neighborEnd, processorEnd, _ := c.connectWithParameters(restartParameters)
			writeInBackground(processorEnd, encodeMessages(generateText(4<<20)))
			time.Sleep(200 * time.Millisecond)
			if isStop {
				c.check(c.relay.Close())
			} else {
				c.check(processorEnd.Terminate(hardReset))
				time.Sleep(drainTimeout + 2*deliveryPollInterval)
			}
			if !isStop || attachFilter(neighborEnd, socketfilter.Program{socketfilter.MatchSource(c.neighbors[1].Transport.Remote)}) == nil {
				c.write(neighborEnd, string(bgp.AppendKeepalive(nil)))
			}
			if received, err := io.ReadAll(neighborEnd); err != nil || !bytes.HasSuffix(received, hardReset) {
				t.Errorf("the neighbor read %d bytes with error %v, expected a Hard Reset at their end", len(received), err)
			}
		})
	}
}

// attachFilter fails on kernels that require CAP_NET_ADMIN for it.
func attachFilter(conn net.Conn, filter socketfilter.Program) error {
	return configureConn(conn.(*net.TCPConn), func(s socket) error { return filter.Attach(int(s)) })
}

func TestHardResetDoesNotWaitForAnUnreachableNeighbor(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	neighborEnd, processorEnd, _ := c.connectWithParameters(restartParameters)
	if err := attachFilter(neighborEnd, socketfilter.DropAll); err != nil {
		t.Skipf("cannot filter a TCP socket: %v", err)
	}
	c.check(processorEnd.Terminate(hardReset))
	time.Sleep(drainTimeout)
	testutil.WaitUntil(c, "the connection has ended", func() bool {
		c.relay.mutex.Lock()
		defer c.relay.mutex.Unlock()
		return len(c.relay.connections) == 0
	})
}

func TestCardSendsTheHardResetOfAConfigChangeIfTheProcessorIsLate(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	neighborEnd, _, _ := c.connectWithParameters(restartParameters)
	c.check(c.relay.SetNeighbors(nil))
	c.expectText(neighborEnd, string(bgp.NewNotification(bgp.ConfigurationChange).WrapInHardReset().Append(nil)))
}
