package relay

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func generateText(size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return string(data)
}

func writeInBackground(conn net.Conn, text string) {
	go func() { _, _ = io.WriteString(conn, text) }()
}

func TestRelaysLargeStreamsInBothDirections(t *testing.T) {
	c := newTestCard(t)
	neighborEnd, processorEnd := c.connectIncoming(c.neighbors[1])
	text := generateText(32 << 20)
	writeInBackground(neighborEnd, text)
	writeInBackground(processorEnd, encodeMessages(text))
	c.expectText(processorEnd, text)
	c.expectText(neighborEnd, encodeMessages(text))
}

func TestFenceResetsConnectionsAndRefusesTheOldEpoch(t *testing.T) {
	c := newTestCard(t)
	neighborEnd, processorEnd := c.connectIncoming(c.neighbors[0])
	c.relay.SetEpoch(secondEpoch, false)
	_, _ = io.WriteString(processorEnd, encodeMessages("Cease of a fenced processor"))
	c.expectClosed(neighborEnd)
	if _, err := c.requestDial(firstEpoch, c.neighbors[0]); err == nil || c.relay.GetRejectedCount() != 1 {
		t.Errorf("the old epoch got %v, and %d requests were rejected", err, c.relay.GetRejectedCount())
	}
}

func TestRequestWaitsForItsEpochAndNeighbor(t *testing.T) {
	c := newTestCard(t)
	neighborListener := c.listenAsNeighbor(c.neighbors[0])
	c.check(c.relay.SetNeighbors(nil))
	time.AfterFunc(20*time.Millisecond, func() { c.relay.SetEpoch(secondEpoch, true) })
	time.AfterFunc(40*time.Millisecond, func() { _ = c.relay.SetNeighbors(c.neighbors) })
	processorEnd := c.adopt(c.requestDial(secondEpoch, c.neighbors[0]))
	c.expectRelayed(c.adopt(neighborListener.Accept()), processorEnd)
}

func TestLatestConnectionIsHeldForTheNextProcessor(t *testing.T) {
	c := newTestCard(t)
	c.relay.SetEpoch(firstEpoch, false)
	replaced := c.dialFromNeighbor(c.neighbors[0])
	c.waitUntilHeld(replaced)
	neighborEnd := c.dialFromNeighbor(c.neighbors[0])
	c.write(neighborEnd, "OPEN")
	c.expectClosed(replaced)
	if _, err := c.requestDial(secondEpoch, c.neighbors[0]); err == nil || !strings.Contains(err.Error(), errIncomingHeld.Error()) {
		t.Errorf("a second handshake got %v", err)
	}
	c.relay.SetEpoch(secondEpoch, true)
	c.expectText(c.acceptOffer(secondEpoch, c.neighbors[0]), "OPEN")
}

func TestConnectionSurvivesACrashThatTheCardHasNotSeenYet(t *testing.T) {
	c := newTestCard(t)
	c.check(c.endpoints[firstEpoch.Holder()].Close())
	neighborEnd := c.dialFromNeighbor(c.neighbors[0])
	c.waitUntilHeld(neighborEnd)
	c.relay.SetEpoch(secondEpoch, true)
	c.expectRelayed(neighborEnd, c.acceptOffer(secondEpoch, c.neighbors[0]))
}

func TestAbandonedConnectionIsNotHandedOver(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	c.relay.SetEpoch(firstEpoch, false)
	neighborEnd := c.dialFromNeighbor(c.neighbors[0])
	c.write(neighborEnd, "OPEN")
	c.check(neighborEnd.(*net.TCPConn).CloseWrite())
	c.waitUntilHeld(neighborEnd)
	c.relay.SetEpoch(secondEpoch, true)
	c.expectClosed(neighborEnd)
	if len(c.offers) > 0 {
		t.Error("the processor got the abandoned connection")
	}
}

func TestFinalNotificationReachesANeighborThatIsStillSending(t *testing.T) {
	c := newTestCard(t)
	neighborEnd, processorEnd := c.connectIncoming(c.neighbors[0])
	text := generateText(32 << 20)
	writeInBackground(neighborEnd, text)
	c.expectText(processorEnd, text[:1<<20])
	c.write(processorEnd, encodeMessages("NOTIFICATION"))
	c.check(processorEnd.Close())
	c.expectText(neighborEnd, encodeMessages("NOTIFICATION"))
	c.expectClosed(neighborEnd)
}

func TestRemovingANeighborDoesNotDisturbAnother(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	keptEnd, keptProcessorEnd := c.connectIncoming(c.neighbors[0])
	removedEnd, removedProcessorEnd := c.connectIncoming(c.neighbors[1])
	c.check(c.relay.SetNeighbors(c.neighbors[:1]))
	c.write(removedProcessorEnd, encodeMessages("Cease"))
	c.expectText(removedEnd, encodeMessages("Cease"))
	c.expectClosed(removedEnd)
	c.expectClosed(c.dialFromNeighbor(c.neighbors[1]))
	c.expectRelayed(keptEnd, keptProcessorEnd)
}

func TestPasswordIsRequiredInBothDirections(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	unsigned := c.neighbors[0]
	c.neighbors[0].Password = "secret"
	err := c.relay.SetNeighbors(c.neighbors)
	if errors.Is(err, syscall.ENOPROTOOPT) {
		t.Skip("this kernel has no TCP MD5")
	}
	c.check(err)
	c.connectIncoming(c.neighbors[0])
	c.connectIncoming(c.neighbors[1])
	neighborListener := c.listenAsNeighbor(c.neighbors[0])
	processorEnd := c.adopt(c.requestDial(firstEpoch, c.neighbors[0]))
	c.expectRelayed(c.adopt(neighborListener.Accept()), processorEnd)

	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := dialNeighbor(ctx, reverseTransport(unsigned)); err == nil {
		t.Error("a connection without the password was accepted")
	}
	c.check(c.relay.SetNeighbors([]Neighbor{unsigned}))
	c.connectIncoming(unsigned)
}

func TestTTLSecurityRejectsTTL254(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	neighbor := c.neighbors[0]
	neighbor.TTLSecurity = true
	c.check(c.relay.SetNeighbors([]Neighbor{neighbor}))
	c.connectIncoming(neighbor)
	dialer := net.Dialer{Timeout: 200 * time.Millisecond, Control: func(_, _ string, raw syscall.RawConn) error {
		return configureSocket(raw, func(s socket) error { return unix.SetsockoptInt(int(s), unix.IPPROTO_IP, unix.IP_TTL, 254) })
	}}
	source := netip.AddrPortFrom(neighbor.Transport.Remote.Addr(), 0)
	if _, err := dialer.DialTCP(t.Context(), "tcp", source, neighbor.Transport.Local); err == nil {
		t.Error("a connection with TTL 254 was accepted")
	}
}

func TestPacingAppliesToAnEstablishedConnection(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	neighborEnd, processorEnd := c.connectIncoming(c.neighbors[0])
	c.neighbors[0].BytesPerSecond = 4 << 20
	c.check(c.relay.SetNeighbors(c.neighbors))
	text, start := encodeMessages(generateText(3<<20)), time.Now()
	writeInBackground(processorEnd, text)
	c.expectText(neighborEnd, text)
	// The kernel does not pace the first 10 segments, which is under 1 MiB.
	if elapsed := time.Since(start); elapsed < 500*time.Millisecond {
		t.Errorf("3 MiB at 4 MiB/s took %s", elapsed)
	}
}

func TestOfferCarriesTheBFDFailureCount(t *testing.T) {
	c := newTestCard(t)
	c.relay.SetBFDFailureCounts(map[netip.Addr]uint64{c.neighbors[0].Address: 3})
	c.dialFromNeighbor(c.neighbors[0])
	accepted := <-c.offers
	if c.adopt(accepted.Conn, nil); accepted.request.BFDFailureCount != 3 {
		t.Errorf("BFDFailureCount is %d, expected 3", accepted.request.BFDFailureCount)
	}
}
