//go:build blackbox

package bgp

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Endpoint is a speaker's end of its TCP connections. Both ends listen on PortNumber. A zero option is the system's default.
type Endpoint struct {
	SpeakerHost, RouterHost netip.Addr
	PortNumber              uint16

	Password          string // the TCP MD5 key
	TTL               int
	ReceiveBufferSize int
	// IsHandshakeACKDelayed sends the last ACK of the TCP handshake together with the first data.
	IsHandshakeACKDelayed bool
}

// Dial makes one attempt to connect to the router.
func (e Endpoint) Dial(ctx context.Context) (net.Conn, error) {
	dialer := net.Dialer{Timeout: 500 * time.Millisecond, LocalAddr: &net.TCPAddr{IP: e.SpeakerHost.AsSlice()}, Control: e.configureSocket}
	return dialer.DialContext(ctx, "tcp4", netip.AddrPortFrom(e.RouterHost, e.PortNumber).String())
}

// Listen returns a listener that closes when ctx is canceled.
func (e Endpoint) Listen(ctx context.Context) (net.Listener, error) {
	config := net.ListenConfig{Control: e.configureSocket}
	if e.Password != "" {
		config.SetMultipathTCP(false) // MPTCP sockets refuse TCP_MD5SIG.
	}
	listener, err := config.Listen(ctx, "tcp4", netip.AddrPortFrom(e.SpeakerHost, e.PortNumber).String())
	if err == nil {
		context.AfterFunc(ctx, func() { listener.Close() })
	}
	return listener, err
}

// configureSocket panics on an error, which a test could otherwise mistake for the router's refusal of a connection.
func (e Endpoint) configureSocket(_, _ string, socket syscall.RawConn) error {
	requireSuccess := func(option string, err error) {
		if err != nil {
			panic(fmt.Sprintf("setsockopt %s: %v", option, err))
		}
	}
	return socket.Control(func(handle uintptr) {
		descriptor := int(handle)
		if e.ReceiveBufferSize > 0 {
			requireSuccess("SO_RCVBUF", unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, e.ReceiveBufferSize))
		}
		if e.TTL > 0 {
			requireSuccess("IP_TTL", unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_TTL, e.TTL))
		}
		if e.IsHandshakeACKDelayed {
			requireSuccess("TCP_DEFER_ACCEPT", unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1))
		}
		if e.Password != "" {
			signature := unix.TCPMD5Sig{Keylen: uint16(len(e.Password))}
			signature.Addr.Family = unix.AF_INET
			copy(signature.Addr.Data[2:], e.RouterHost.AsSlice())
			copy(signature.Key[:], e.Password)
			requireSuccess("TCP_MD5SIG", unix.SetsockoptTCPMD5Sig(descriptor, unix.IPPROTO_TCP, unix.TCP_MD5SIG, &signature))
		}
	})
}

// RunConnectLoop calls connect until ctx is canceled, with a pause after each call. connect returns when its session has ended.
func RunConnectLoop(ctx context.Context, connect func()) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		connect()
	}
}
