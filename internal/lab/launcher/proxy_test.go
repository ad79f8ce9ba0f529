package launcher

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"nsfr/internal/lab/topology"
	"nsfr/internal/testutil"
)

const silenceTimeout = 50 * time.Millisecond

func startProxy(t *testing.T) (*Proxy, [2]topology.ProxyEnd) {
	address := testutil.AllocateAddress()
	ends := [2]topology.ProxyEnd{
		{Name: "a", Endpoint: netip.AddrPortFrom(address, 16000), Alias: netip.AddrPortFrom(address, 16001)},
		{Name: "b", Endpoint: netip.AddrPortFrom(address, 16002), Alias: netip.AddrPortFrom(address, 16003)},
	}
	started, err := StartProxy(topology.Proxy{TCP: true, UDP: true, Ends: ends})
	requireSuccess(t, err)
	t.Cleanup(started.Close)
	return started, ends
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expectText reads from connection. An empty text expects silence.
func expectText(t *testing.T, connection net.Conn, expected string) {
	t.Helper()
	timeout := 10 * time.Second
	if expected == "" {
		timeout = silenceTimeout
	}
	requireSuccess(t, connection.SetReadDeadline(time.Now().Add(timeout)))
	buffer := make([]byte, 64)
	length, err := connection.Read(buffer)
	if string(buffer[:length]) != expected || expected == "" && !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %q with error %v, expected %q", buffer[:length], err, expected)
	}
}

func TestOneWayCutDropsOnlyThatDirection(t *testing.T) {
	started, ends := startProxy(t)
	var sockets [2]*net.UDPConn
	for side, end := range ends {
		socket, err := net.DialUDP("udp4", net.UDPAddrFromAddrPort(end.Endpoint), net.UDPAddrFromAddrPort(ends[1-side].Alias))
		requireSuccess(t, err)
		defer socket.Close()
		sockets[side] = socket
	}
	started.Impair(t.Context(), Impairment{From: "a", To: "b", DropsDatagrams: true})
	for side, socket := range sockets {
		_, err := io.WriteString(socket, ends[side].Name)
		requireSuccess(t, err)
	}
	expectText(t, sockets[0], "b")
	expectText(t, sockets[1], "")
}

// startStreamProxy returns a proxy, and a function that opens a connection from a to b and sends preamble.
func startStreamProxy(t *testing.T) (*Proxy, func(preamble string) (client, server net.Conn)) {
	started, ends := startProxy(t)
	listener, err := net.Listen("tcp4", ends[1].Endpoint.String())
	requireSuccess(t, err)
	t.Cleanup(func() { listener.Close() })
	return started, func(preamble string) (client, server net.Conn) {
		client, err := net.Dial("tcp4", ends[1].Alias.String())
		requireSuccess(t, err)
		server, err = listener.Accept()
		requireSuccess(t, err)
		t.Cleanup(func() { _ = errors.Join(client.Close(), server.Close()) })
		sendText(t, client, preamble)
		expectText(t, server, preamble)
		return client, server
	}
}

func sendText(t *testing.T, connection net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(connection, text)
	requireSuccess(t, err)
}

func TestStreamAndItsEndAreWithheldUntilEveryCutIsHealed(t *testing.T) {
	started, connect := startStreamProxy(t)
	client, server := connect("hello")
	first, healFirst := context.WithCancel(t.Context())
	second, healSecond := context.WithCancel(t.Context())
	started.Impair(first, Impairment{From: "a", To: "b", WithholdsStreams: true})
	started.Impair(second, Impairment{From: "a", To: "b", WithholdsStreams: true})
	sendText(t, client, "withheld")
	requireSuccess(t, client.Close())
	expectText(t, server, "")
	healFirst()
	expectText(t, server, "")
	healSecond()
	expectText(t, server, "withheld")
	if _, err := server.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("error after the last byte is %v, expected EOF", err)
	}
}

func TestHalfOpenConnectionSparesOtherAndLaterConnections(t *testing.T) {
	started, connect := startStreamProxy(t)
	selectedClient, selectedServer := connect("service fib")
	otherClient, otherServer := connect("service heartbeat")
	count, _ := started.Impair(t.Context(), Impairment{From: "a", To: "b", WithholdsStreams: true, OnlyEstablished: true, Preamble: "fib"})
	if count != 1 {
		t.Errorf("selected connection count is %d, expected 1", count)
	}
	sendText(t, selectedClient, "lost")
	expectText(t, selectedServer, "")
	sendText(t, otherClient, "passed")
	expectText(t, otherServer, "passed")
	connect("service fib")
}

func TestSlowDirectionDeliversEveryByteAtItsRate(t *testing.T) {
	const bytesPerSecond, duration = 50 * segmentBytes, 200 * time.Millisecond
	started, connect := startStreamProxy(t)
	client, server := connect("hello")
	started.Impair(t.Context(), Impairment{From: "a", To: "b", BytesPerSecond: bytesPerSecond})
	start, data := time.Now(), make([]byte, segmentBytes+bytesPerSecond*duration/time.Second)
	sendText(t, client, string(data))
	_, err := io.ReadFull(server, data)
	if elapsed := time.Since(start); err != nil || elapsed < duration {
		t.Errorf("transfer took %v with error %v, expected at least %v", elapsed, err, duration)
	}
}
