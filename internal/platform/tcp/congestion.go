// Package tcp tunes TCP sockets: the congestion control and buffer sizes on
// loopback, and I/O that bypasses the scheduler.
//
// Where the host's default is BBR, the kernel paces each segment with a timer,
// although loopback has no queue to protect. That triples the CPU time of a bulk
// transfer (journal/relay.md). Reno does not pace, and needs no privilege.
//
// Buffers that the kernel sizes itself grow to several MiB behind a slow reader.
// A few hundred such sessions exhaust net.ipv4.tcp_mem, and then the kernel also
// drops heartbeats (journal/fleet-cold-start.md).
package tcp

import (
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// bufferBytes is two loopback segments. The kernel doubles it.
const bufferBytes = 128 << 10

// SelectForLoopback is a Control function for net.Dialer and net.ListenConfig.
// It selects Reno and fixed buffers if address is a loopback endpoint. Accepted
// connections inherit the choice of their listener.
func SelectForLoopback(_, address string, raw syscall.RawConn) error {
	if endpoint, _ := netip.ParseAddrPort(address); !endpoint.Addr().IsLoopback() {
		return nil
	}
	return raw.Control(func(socket uintptr) {
		// A host that refuses Reno keeps its default, which is only slower.
		_ = unix.SetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		// The kernel reduces a size above its limit, and never refuses one.
		_ = unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_RCVBUF, bufferBytes)
		_ = unix.SetsockoptInt(int(socket), unix.SOL_SOCKET, unix.SO_SNDBUF, bufferBytes)
	})
}

// LimitBuffers gives connection, which may be TLS, the fixed buffers of loopback on any network.
func LimitBuffers(connection net.Conn) {
	if socket, isTCP := Unwrap(connection).(*net.TCPConn); isTCP {
		_, _ = socket.SetReadBuffer(bufferBytes), socket.SetWriteBuffer(bufferBytes) // They fail only on a closed socket.
	}
}
