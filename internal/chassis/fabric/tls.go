package fabric

import (
	"crypto/tls"
	"net"
)

// encryptedConn is a connection outside loopback.
type encryptedConn struct{ *tls.Conn }

// Close sends no close_notify, which would wait up to 5 s for a peer that is stopped or cut off. A card closes
// connections while it fences an epoch, and every service has its own framing.
func (c encryptedConn) Close() error { return c.NetConn().Close() }

type encryptedListener struct {
	net.Listener
	config *tls.Config
}

func (l encryptedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return encryptedConn{tls.Server(&keepaliveFilter{Conn: socket}, l.config)}, nil
}
