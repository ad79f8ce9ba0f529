package launcher

import (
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
	address := testutil.DrawAddress()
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
	started.SetCut("a", "b", true)
	for side, socket := range sockets {
		_, err := io.WriteString(socket, ends[side].Name)
		requireSuccess(t, err)
	}
	expectText(t, sockets[0], "b")
	expectText(t, sockets[1], "")
}

func TestCutWithholdsAStreamAndItsEndUntilHealed(t *testing.T) {
	started, ends := startProxy(t)
	listener, err := net.Listen("tcp4", ends[1].Endpoint.String())
	requireSuccess(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp4", ends[1].Alias.String())
	requireSuccess(t, err)
	server, err := listener.Accept()
	requireSuccess(t, err)
	defer server.Close()

	started.SetCut("a", "b", true)
	_, err = io.WriteString(client, "withheld")
	requireSuccess(t, errors.Join(err, client.Close()))
	expectText(t, server, "")
	started.SetCut("a", "b", false)
	expectText(t, server, "withheld")
	if _, err := server.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("error after the last byte is %v, expected EOF", err)
	}
}
