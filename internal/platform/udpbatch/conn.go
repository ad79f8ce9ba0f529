// Package udpbatch sends and receives UDP datagrams in batches, with one
// recvmmsg or sendmmsg call for each batch and no allocation.
//
// A Conn is a socket, and any number of goroutines may share it. A Reader or a
// Writer holds the system call's arguments. It belongs to one goroutine and
// works with any Conn. Reader.Receive, Reader.GetMessage and the methods of
// Writer follow the rules of package fastpath.
//
// Sockets are never connected, so Linux reports no ICMP error on them: a peer
// that has closed its socket cannot fail a read or a write.
package udpbatch

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Options configures a socket. The zero value keeps the system's defaults.
type Options struct {
	// BufferSize is the size of each kernel buffer in bytes. Linux caps it at
	// net.core.rmem_max and net.core.wmem_max.
	BufferSize int
	// TTL is the TTL or hop limit of sent datagrams.
	TTL int
	// Metadata fills Message.TTL and Message.ReceivedAt.
	Metadata bool
	// Polled keeps the socket out of Go's network poller, so that a datagram
	// does not wake the process. Reader.Read cannot wait for such a socket.
	Polled bool
}

const noDescriptor = -1

// Conn is a bound UDP socket.
type Conn struct {
	socket descriptor
	// number is the socket's descriptor, or noDescriptor after Close.
	number atomic.Int64
	// watch is nil for Options.Polled.
	watch *inputWatch
	local netip.AddrPort
}

// descriptor is a file descriptor that is safe to close while it is in use.
type descriptor struct {
	file *os.File
	raw  syscall.RawConn
}

// newDescriptor registers number with Go's poller only if it is non-blocking.
func newDescriptor(number int, name string) descriptor {
	file := os.NewFile(uintptr(number), name)
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	return descriptor{file, raw}
}

// Listen binds a socket to local. Port 0 selects an unused port.
func Listen(local netip.AddrPort, options Options) (*Conn, error) {
	conn, err := openSocket(local, options)
	if err != nil {
		return nil, fmt.Errorf("listen on UDP endpoint %s: %w", local, err)
	}
	return conn, nil
}

func openSocket(local netip.AddrPort, options Options) (*Conn, error) {
	if !local.IsValid() {
		return nil, unix.EINVAL
	}
	var address socketAddress
	address.encode(local)
	socket, err := unix.Socket(int(address.Family), unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	conn := &Conn{socket: newDescriptor(socket, "udp:"+local.String())}
	conn.number.Store(int64(socket))
	err = errors.Join(options.apply(socket, local.Addr().Is4()), address.bind(socket))
	if err == nil && !options.Polled {
		conn.watch, err = newInputWatch()
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	conn.local = address.decode()
	return conn, nil
}

func (o Options) apply(socket int, isIPv4 bool) error {
	level, sendTTL, receiveTTL := unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS, unix.IPV6_RECVHOPLIMIT
	if isIPv4 {
		level, sendTTL, receiveTTL = unix.IPPROTO_IP, unix.IP_TTL, unix.IP_RECVTTL
	}
	var err error
	setOption := func(level, name, value int) {
		if value != 0 {
			err = errors.Join(err, unix.SetsockoptInt(socket, level, name, value))
		}
	}
	setOption(unix.SOL_SOCKET, unix.SO_RCVBUF, o.BufferSize)
	setOption(unix.SOL_SOCKET, unix.SO_SNDBUF, o.BufferSize)
	setOption(level, sendTTL, o.TTL)
	if o.Metadata {
		setOption(level, receiveTTL, 1)
		setOption(unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	}
	return err
}

// LocalAddress returns the endpoint that the socket is bound to.
func (c *Conn) LocalAddress() netip.AddrPort {
	return c.local
}

// GetDescriptor returns the socket's file descriptor, or -1 after Close.
func (c *Conn) GetDescriptor() int {
	return int(c.number.Load())
}

// SetReadDeadline makes Reader.Read return os.ErrDeadlineExceeded from deadline
// on. The zero time removes the deadline.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	return c.watch.file.SetReadDeadline(deadline)
}

// Close releases the socket. Pending and later reads return net.ErrClosed, and
// later writes count as dropped.
func (c *Conn) Close() error {
	c.number.Store(noDescriptor)
	if c.watch == nil {
		return c.socket.file.Close()
	}
	return errors.Join(c.watch.file.Close(), c.socket.file.Close())
}
