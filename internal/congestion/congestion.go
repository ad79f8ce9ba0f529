// Package congestion selects the TCP congestion control of loopback sockets.
//
// Where the host's default is BBR, the kernel paces each segment with a timer,
// although loopback has no queue to protect. That triples the CPU time of a bulk
// transfer (journal/relay.md). Reno does not pace, and needs no privilege.
package congestion

import (
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// SelectForLoopback is a Control function for net.Dialer and net.ListenConfig.
// It selects Reno if address is a loopback endpoint. Accepted connections
// inherit the choice of their listener.
func SelectForLoopback(_, address string, raw syscall.RawConn) error {
	if endpoint, _ := netip.ParseAddrPort(address); !endpoint.Addr().IsLoopback() {
		return nil
	}
	return raw.Control(func(socket uintptr) {
		// A host that refuses Reno keeps its default, which is only slower.
		_ = unix.SetsockoptString(int(socket), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	})
}
