package session_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	gracePeriod = 120 * time.Second
	// queueCapacity exceeds the number of events of any test.
	queueCapacity = 4096
)

var (
	onlyIPv4     = route.NewFamilySet(route.IPv4)
	bothFamilies = route.NewFamilySet(route.IPv4, route.IPv6)
	keepalive    = bgp.AppendKeepalive(nil)
	endOfRIB     = bgp.AppendEndOfRIB(nil, route.IPv4)
	update       = bgp.AppendWithdrawal(nil, route.IPv4, []byte{8, 10})
	errRefused   = errors.New("connection refused")
)

// fixture runs a real Peer in virtual time against scripted connections. It is
// the peer's Handler and Stream, and records their calls as text.
type fixture struct {
	t         *testing.T
	peer      *session.Peer
	startTime time.Time
	calls     chan string
	// Each dial waits for a result on its element of dials. nil refuses it.
	dials chan chan net.Conn

	// A test may change these fields before start, and open at any time.
	options  session.Options
	flags    session.RestartFlags
	open     bgp.Open
	onImport func(updates []byte) error
	onExport func(writer io.Writer) error
	// onHide and onRecord may be nil.
	onHide   func(isHidden bool)
	onRecord func(state session.InputState)
}

// runFixture starts from a passive IPv4 session with graceful restart, the N bit
// and no hold timer.
func runFixture(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) { test(newFixture(t)) })
}

func runNamedFixture(t *testing.T, name string, test func(*fixture)) {
	t.Run(name, func(t *testing.T) { runFixture(t, test) })
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, startTime: time.Now(), calls: make(chan string, queueCapacity), dials: make(chan chan net.Conn, queueCapacity)}
	f.options = session.Options{Handler: f, Dial: f.dial, Config: session.Config{
		LocalAS: 64500, NeighborAS: 64501, RouterID: netip.MustParseAddr("192.0.2.5"), Families: onlyIPv4,
		HoldTime: 90 * time.Second, Passive: true, GracefulRestart: true, GracePeriod: gracePeriod,
	}}
	f.open = bgp.Open{
		AS: 64501, RouterID: netip.MustParseAddr("192.0.2.9"), Families: bothFamilies, FourByteAS: true, RouteRefresh: true,
		GracefulRestart: bgp.GracefulRestart{
			Present: true, Notification: true, RestartTime: gracePeriod, Families: bothFamilies, Forwarding: bothFamilies,
		},
	}
	f.onImport = func(updates []byte) error { f.record("import %d", len(updates)/len(update)); return nil }
	f.onExport = func(io.Writer) error { return nil }
	return f
}

func (f *fixture) start() {
	f.peer = session.NewPeer(f.options).Start()
	f.t.Cleanup(f.peer.Stop)
}

func (f *fixture) dial(ctx context.Context) (net.Conn, error) {
	result := make(chan net.Conn, 1)
	f.dials <- result
	select {
	case socket := <-result:
		if socket == nil {
			return nil, errRefused
		}
		return socket, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (f *fixture) record(format string, arguments ...any) {
	f.calls <- fmt.Sprintf(format, arguments...)
}

func (f *fixture) GetRestartFlags() session.RestartFlags { return f.flags }
func (f *fixture) Establish(session.Negotiated, net.Conn) session.Stream {
	f.record("establish")
	return f
}
func (f *fixture) ReceiveEndOfRIB(family route.Family)      { f.record("end-of-rib %s", family) }
func (f *fixture) SweepStale(family route.Family, _ string) { f.record("sweep %s", family) }
func (f *fixture) Flush(family route.Family, _ string)      { f.record("flush %s", family) }
func (f *fixture) RefreshFor(family route.Family, _ uint64) { f.record("refresh %s", family) }
func (f *fixture) Close()                                   { f.record("close") }
func (f *fixture) Import(updates []byte) error              { return f.onImport(updates) }

func (f *fixture) HidePaths(isHidden bool) {
	if f.onHide != nil {
		f.onHide(isHidden)
	}
}

func (f *fixture) RecordInput(_ []byte, state session.InputState) {
	if f.onRecord != nil {
		f.onRecord(state)
	}
}

func (f *fixture) Export(_ context.Context, writer io.Writer) error { return f.onExport(writer) }

func (f *fixture) RetainStale(family route.Family, deadline time.Time, _ time.Duration) {
	f.record("retain %s until %gs", family, deadline.Sub(f.startTime).Seconds())
}

func (f *fixture) ExtendStale(family route.Family, deadline time.Time) {
	f.record("extend %s until %gs", family, deadline.Sub(f.startTime).Seconds())
}

// takeQueued returns the contents of queue once every goroutine is blocked.
func takeQueued[Element any](queue chan Element) (elements []Element) {
	synctest.Wait()
	for len(queue) > 0 {
		elements = append(elements, <-queue)
	}
	return elements
}

func (f *fixture) expectQueued(queue chan string, expected []string) {
	f.t.Helper()
	if actual := takeQueued(queue); !slices.Equal(actual, expected) {
		f.t.Fatalf("at %v: got %q, expected %q", time.Since(f.startTime), actual, expected)
	}
}

// expectCalls checks the Handler and Stream calls since its last use.
func (f *fixture) expectCalls(expected ...string) {
	f.t.Helper()
	f.expectQueued(f.calls, expected)
}

func (f *fixture) expectStatus(description string, condition func(session.Status) bool) {
	f.t.Helper()
	synctest.Wait()
	if status := f.peer.GetStatus(); !condition(status) {
		f.t.Fatalf("expected %s, got status %+v", description, status)
	}
}

func (f *fixture) sleepUntil(offset time.Duration) { time.Sleep(time.Until(f.startTime.Add(offset))) }

// remote is the neighbor's end of a connection.
type remote struct {
	fixture  *fixture
	socket   net.Conn
	messages chan string
	// open is the OPEN that the peer sent.
	open bgp.Open
	// notificationData is valid once messages has yielded a NOTIFICATION.
	notificationData []byte
}

// newRemote also returns the peer's end of the connection.
func (f *fixture) newRemote() (*remote, net.Conn) {
	socket, peerSocket := net.Pipe()
	r := &remote{fixture: f, socket: socket, messages: make(chan string, queueCapacity)}
	f.t.Cleanup(r.close)
	go r.readMessages()
	return r, peerSocket
}

func (f *fixture) connectInbound() *remote {
	r, socket := f.newRemote()
	f.peer.Accept(socket)
	return r
}

func (f *fixture) acceptOutbound() *remote {
	r, socket := f.newRemote()
	<-f.dials <- socket
	return r
}

// establish starts the peer if necessary and completes an inbound handshake,
// which must cause precedingCalls and then Establish.
func (f *fixture) establish(precedingCalls ...string) *remote {
	f.t.Helper()
	if f.peer == nil {
		f.start()
	}
	r := f.connectInbound()
	r.completeHandshake(precedingCalls...)
	return r
}

func (r *remote) completeHandshake(precedingCalls ...string) {
	r.fixture.t.Helper()
	r.send(r.fixture.open.Append(nil), keepalive)
	r.expectMessages("OPEN", "KEEPALIVE")
	r.fixture.expectCalls(append(precedingCalls, "establish")...)
}

func (r *remote) readMessages() {
	for {
		messageType, message, err := bgp.ReadMessage(r.socket, nil, bgp.MaxExtendedMessageLength)
		if messageType == bgp.TypeOpen {
			r.open, err = bgp.ParseOpen(message)
		}
		switch {
		case err != nil:
			r.messages <- "EOF"
			return
		case messageType == bgp.TypeNotification:
			r.notificationData = slices.Clone(message[bgp.HeaderLength+2:])
			r.messages <- fmt.Sprintf("%d/%d", message[bgp.HeaderLength], message[bgp.HeaderLength+1])
			r.close()
			return
		}
		r.messages <- []string{"", "OPEN", "UPDATE", "", "KEEPALIVE", "ROUTE-REFRESH"}[messageType]
	}
}

// expectMessages checks what has arrived since its last use. A NOTIFICATION is
// written as "code/subcode", and a close without one as "EOF".
func (r *remote) expectMessages(expected ...string) {
	r.fixture.t.Helper()
	r.fixture.expectQueued(r.messages, expected)
}

func (r *remote) send(messages ...[]byte) {
	_, _ = r.socket.Write(slices.Concat(messages...)) // expectMessages reveals a closed connection.
	synctest.Wait()
}

func (r *remote) close() { r.socket.Close() }
