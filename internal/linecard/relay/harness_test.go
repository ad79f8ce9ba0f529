package relay

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fabric/fabrictest"
	"nsfr/internal/config"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/bgp"
)

var firstEpoch, secondEpoch = fabric.Epoch{Counter: 1, Slot: 0}, fabric.Epoch{Counter: 2, Slot: 1}

// testCard is a relay with two processors and two neighbors on a shared endpoint.
type testCard struct {
	testing.TB
	relay     *Relay
	endpoints []*fabric.Endpoint
	neighbors []Neighbor
	offers    chan offer
}

// offer is an incoming connection that a processor has accepted.
type offer struct {
	net.Conn
	request cardlink.RelayRequest
}

func newTestCard(t testing.TB) *testCard {
	c := &testCard{TB: t, endpoints: fabrictest.ListenAll(t, 1), offers: make(chan offer, 8)}
	cardEndpoint := c.endpoints[fabric.CardMember(0)]
	c.relay = New(cardEndpoint, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { c.check(c.relay.Close()) })
	cardEndpoint.Handle(fabric.ServiceRelay, c.relay.Serve)
	for _, endpoint := range c.endpoints[:fabric.ProcessorCount] {
		endpoint.Handle(fabric.ServiceRelay, func(conn net.Conn, from fabric.Member) {
			if request, err := cardlink.ReadRelayRequest(conn); err == nil && cardlink.AnswerRelayRequest(conn, cardlink.RelayStatus{}, nil) == nil {
				c.offers <- offer{cardlink.NewRelayConn(conn, endpoint, from, request, cardlink.RelayStatus{ID: request.ID}), request}
			}
		})
	}
	local := cardEndpoint.GetAddress(0).Addr()
	for index := range byte(2) {
		remote := local.As4()
		remote[2] += 1 + index
		c.neighbors = append(c.neighbors, Neighbor{
			Address:   netip.AddrFrom4([4]byte{192, 0, 2, index}),
			Transport: config.Transport{Local: netip.AddrPortFrom(local, 29179), Remote: netip.AddrPortFrom(netip.AddrFrom4(remote), 29179)},
		})
	}
	c.check(c.relay.SetNeighbors(c.neighbors))
	c.relay.SetEpoch(firstEpoch, true)
	return c
}

func (c *testCard) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// adopt bounds the I/O on conn and closes it when the test ends.
func (c *testCard) adopt(conn net.Conn, err error) net.Conn {
	c.Helper()
	c.check(err)
	c.check(conn.SetDeadline(time.Now().Add(time.Minute)))
	c.Cleanup(func() { _ = conn.Close() })
	return conn
}

// reverseTransport returns the settings as the neighbor itself has them.
func reverseTransport(neighbor Neighbor) Neighbor {
	neighbor.Transport = config.Transport{Local: neighbor.Transport.Remote, Remote: neighbor.Transport.Local}
	return neighbor
}

func (c *testCard) dialFromNeighbor(neighbor Neighbor) net.Conn {
	c.Helper()
	return c.adopt(dialNeighbor(c.Context(), reverseTransport(neighbor)))
}

func (c *testCard) acceptOffer(epoch fabric.Epoch, neighbor Neighbor) net.Conn {
	c.Helper()
	return c.acceptRequest(cardlink.RelayRequest{Epoch: epoch, Neighbor: neighbor.Address})
}

// acceptRequest ignores expected.ID.
func (c *testCard) acceptRequest(expected cardlink.RelayRequest) net.Conn {
	c.Helper()
	testutil.WaitUntil(c, "a processor gets the connection", func() bool { return len(c.offers) > 0 })
	accepted := <-c.offers
	expected.ID = accepted.request.ID
	if !reflect.DeepEqual(accepted.request, expected) {
		c.Fatalf("request is %+v, expected %+v", accepted.request, expected)
	}
	return c.adopt(accepted.Conn, nil)
}

func (c *testCard) connectIncoming(neighbor Neighbor) (neighborEnd, processorEnd net.Conn) {
	c.Helper()
	neighborEnd, processorEnd = c.dialFromNeighbor(neighbor), c.acceptOffer(firstEpoch, neighbor)
	c.expectRelayed(neighborEnd, processorEnd)
	return neighborEnd, processorEnd
}

func (c *testCard) requestDial(epoch fabric.Epoch, neighbor Neighbor) (net.Conn, error) {
	request := cardlink.RelayRequest{Epoch: epoch, Neighbor: neighbor.Address}
	relay, err := cardlink.DialRelay(c.Context(), c.endpoints[epoch.Holder()], fabric.CardMember(0), request)
	if err != nil {
		return nil, err
	}
	return relay, nil
}

func (c *testCard) listenAsNeighbor(neighbor Neighbor) net.Listener {
	c.Helper()
	opened, err := openListener(neighbor.Transport.Remote, []Neighbor{reverseTransport(neighbor)})
	c.check(err)
	c.Cleanup(func() { _ = opened.Close() })
	return opened
}

func (c *testCard) waitUntilHeld(neighborEnd net.Conn) {
	c.Helper()
	testutil.WaitUntil(c, "the connection is held", func() bool {
		c.relay.mutex.Lock()
		defer c.relay.mutex.Unlock()
		held := c.relay.held[c.neighbors[0].Address]
		return held != nil && held.neighborSide.RemoteAddr().String() == neighborEnd.LocalAddr().String()
	})
}

func (c *testCard) write(conn net.Conn, text string) {
	c.Helper()
	_, err := io.WriteString(conn, text)
	c.check(err)
}

func (c *testCard) expectText(conn net.Conn, expected string) {
	c.Helper()
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, actual); err != nil || string(actual) != expected {
		c.Fatalf("read %.40q, %v, expected %.40q", actual, err, expected)
	}
}

// encodeMessages wraps text in UPDATE headers, since a card accepts only whole messages.
func encodeMessages(text string) string {
	var messages []byte
	for body := range slices.Chunk([]byte(text), 4000) {
		messages = append(bgp.AppendHeader(messages, bgp.TypeUpdate, bgp.HeaderLength+len(body)), body...)
	}
	return string(messages)
}

func (c *testCard) expectRelayed(neighborEnd, processorEnd net.Conn) {
	c.Helper()
	c.write(neighborEnd, "from neighbor")
	c.expectText(processorEnd, "from neighbor")
	c.write(processorEnd, encodeMessages("from processor"))
	c.expectText(neighborEnd, encodeMessages("from processor"))
}

// expectClosed requires that conn ends without another byte.
func (c *testCard) expectClosed(conn net.Conn) {
	c.Helper()
	if rest, err := io.ReadAll(conn); len(rest) > 0 || err != nil && !errors.Is(err, syscall.ECONNRESET) {
		c.Fatalf("read %q, %v, expected a closed connection", rest, err)
	}
}
