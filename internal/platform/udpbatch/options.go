package udpbatch

import (
	"errors"
	"net/netip"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/socketfilter"
)

// Options configures a socket. The zero value keeps the system's defaults.
type Options struct {
	// BufferSize is the size of each kernel buffer in bytes. Linux caps it at
	// net.core.rmem_max and net.core.wmem_max.
	BufferSize int
	// TTL is the TTL or hop limit of sent datagrams, and TrafficClass their DSCP and ECN.
	TTL, TrafficClass int
	// Metadata fills Message.TTL and Message.ReceivedAt.
	Metadata bool
	// ReceivesTrafficClass fills Message.TrafficClass.
	ReceivesTrafficClass bool
	// Polled keeps the socket out of Go's network poller, so that a datagram
	// does not wake the process. Reader.Read cannot wait for such a socket.
	Polled bool
	// Remote, if valid, connects the socket: it receives only from Remote, and
	// Conn.Send sends there. Port 0 receives from any port of that address.
	Remote netip.AddrPort
	// DeviceIndex, unless 0, is the only device on which the socket sends and receives.
	DeviceIndex int
	// Filter, if not nil, drops datagrams before they occupy the receive buffer.
	Filter socketfilter.Program

	// isShared lets the socket bind the endpoint of another that allows it.
	isShared bool
}

func (o Options) apply(socket int, isIPv4 bool) (err error) {
	setOption := func(level, name, value int) {
		if value != 0 {
			err = errors.Join(err, unix.SetsockoptInt(socket, level, name, value))
		}
	}
	setIPOption := func(ipv4Name, ipv6Name, value int) {
		if isIPv4 {
			setOption(unix.IPPROTO_IP, ipv4Name, value)
		} else {
			setOption(unix.IPPROTO_IPV6, ipv6Name, value)
		}
	}
	setOption(unix.SOL_SOCKET, unix.SO_RCVBUF, o.BufferSize)
	setOption(unix.SOL_SOCKET, unix.SO_SNDBUF, o.BufferSize)
	setOption(unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, o.DeviceIndex)
	setIPOption(unix.IP_TTL, unix.IPV6_UNICAST_HOPS, o.TTL)
	setIPOption(unix.IP_TOS, unix.IPV6_TCLASS, o.TrafficClass)
	if o.Metadata {
		setIPOption(unix.IP_RECVTTL, unix.IPV6_RECVHOPLIMIT, 1)
		setOption(unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	}
	if o.ReceivesTrafficClass {
		setIPOption(unix.IP_RECVTOS, unix.IPV6_RECVTCLASS, 1)
	}
	if o.isShared {
		setOption(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	}
	if o.Filter != nil {
		err = errors.Join(err, o.Filter.Attach(socket))
	}
	return err
}
