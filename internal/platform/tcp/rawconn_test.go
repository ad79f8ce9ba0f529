package tcp

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/net/nettest"
)

func TestConformsToNetConn(t *testing.T) {
	listener, err := nettest.NewLocalListener("tcp")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		if err != nil {
			return nil, nil, nil, err
		}
		server, err := listener.Accept()
		return WrapRaw(client), WrapRaw(server), func() { _ = errors.Join(client.Close(), server.Close()) }, err
	})
}

func TestReadsAndWritesAllocateNothing(t *testing.T) {
	listener, err := nettest.NewLocalListener("tcp")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, dialErr := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	server, acceptErr := listener.Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	defer server.Close()
	writer, reader, buffer := WrapRaw(client), WrapRaw(server), make([]byte, 1)
	allocationCount := testing.AllocsPerRun(100, func() {
		_, writeErr := writer.Write(buffer)
		_, readErr := reader.Read(buffer)
		count, pollErr := ReadAvailable(reader, buffer)
		if err := errors.Join(writeErr, readErr, pollErr); err != nil || count != 0 {
			t.Fatalf("a poll of the empty socket has returned %d bytes and error %v", count, err)
		}
	})
	if allocationCount != 0 {
		t.Errorf("a write, a read and a poll allocate %v times, expected 0", allocationCount)
	}
}
