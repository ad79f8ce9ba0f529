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
