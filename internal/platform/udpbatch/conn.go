// Package udpbatch sends and receives UDP datagrams in batches, with one
// recvmmsg or sendmmsg call for each batch and no allocation.
//
// A Conn is a socket, and any number of goroutines may share it. A Reader or a
// Writer holds the system call's arguments. It belongs to one goroutine and
// works with any Conn. Conn.Send, Reader.Receive, Reader.GetMessage and the
// methods of Writer follow the rules of package fastpath.
//
// An ICMP error, such as that of a peer that has closed its socket, fails no read
// and no write. The zone of a local address binds the socket to that interface.
// Other addresses need no zone, and Message.Source has none.
package udpbatch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/inherit"
	"nsfr/internal/platform/socketfilter"
)

const (
	noDescriptor = -1
	// The dynamic ports are 49152 to 65535 (RFC 6335 section 6).
	firstDynamicPort        = 49152
	dynamicPortCount        = 16384
	dynamicPortAttemptCount = 100
)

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
	return listen(fmt.Sprintf("udp %s to %s", local, options.Remote), local, options)
}

// listen prefers an inherited socket with name, which keeps its port and its options.
func listen(name string, local netip.AddrPort, options Options) (conn *Conn, err error) {
	if socket, isInherited := inherit.Take(name); isInherited {
		conn, err = adoptSocket(socket, local.Addr())
	} else {
		conn, err = openSocket(local, options)
	}
	if err == nil && !options.Polled {
		if conn.watch, err = newInputWatch(); err != nil {
			err = errors.Join(err, conn.Close())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("listen on UDP endpoint %s: %w", local, err)
	}
	inherit.Offer(name, conn.GetDescriptor())
	return conn, nil
}

func adoptSocket(socket int, address netip.Addr) (*Conn, error) {
	conn := &Conn{socket: newDescriptor(socket, "udp:"+address.String())}
	conn.number.Store(int64(socket))
	switch local, err := unix.Getsockname(socket); local := local.(type) {
	case *unix.SockaddrInet4:
		conn.local = netip.AddrPortFrom(address, uint16(local.Port))
	case *unix.SockaddrInet6:
		conn.local = netip.AddrPortFrom(address, uint16(local.Port))
	default:
		return nil, errors.Join(unix.EAFNOSUPPORT, err, conn.Close())
	}
	return conn, nil
}

// ListenOnDynamicPort binds a socket to a random unused port from 49152 to 65535,
// the range of the source ports of BFD and GRE-in-UDP.
func ListenOnDynamicPort(address netip.Addr, options Options) (conn *Conn, err error) {
	name := fmt.Sprintf("udp %s dynamic to %s", address, options.Remote)
	for range dynamicPortAttemptCount {
		conn, err = listen(name, netip.AddrPortFrom(address, uint16(firstDynamicPort+rand.N(dynamicPortCount))), options)
		if !errors.Is(err, unix.EADDRINUSE) {
			break
		}
	}
	return conn, err
}

// ListenOnSameEndpoint binds a further socket, with buffers of its own, to the endpoint
// of c. Each must have another Options.Remote. Listen still fails on that endpoint.
func (c *Conn) ListenOnSameEndpoint(options Options) (*Conn, error) {
	if err := unix.SetsockoptInt(c.GetDescriptor(), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
		return nil, fmt.Errorf("share UDP endpoint %s: %w", c.local, err)
	}
	options.isShared = true
	return Listen(c.local, options)
}

func openSocket(local netip.AddrPort, options Options) (*Conn, error) {
	if !local.IsValid() {
		return nil, unix.EINVAL
	}
	var address socketAddress
	address.encode(local)
	if zone := local.Addr().Zone(); zone != "" {
		device, err := net.InterfaceByName(zone)
		if err != nil {
			return nil, err
		}
		address.Scope_id = uint32(device.Index)
	}
	socket, err := unix.Socket(int(address.Family), unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	conn := &Conn{socket: newDescriptor(socket, "udp:"+local.String())}
	conn.number.Store(int64(socket))
	err = errors.Join(options.apply(socket, local.Addr().Is4()), address.bind(socket))
	if err == nil && options.Remote.IsValid() {
		err = connect(socket, options.Remote)
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	conn.local = netip.AddrPortFrom(local.Addr(), address.decode().Port())
	return conn, nil
}

// LocalAddress returns the endpoint that the socket is bound to.
func (c *Conn) LocalAddress() netip.AddrPort {
	return c.local
}

// GetDescriptor returns the socket's file descriptor, or -1 after Close.
func (c *Conn) GetDescriptor() int {
	return int(c.number.Load())
}

// Send sends payload to Options.Remote, or drops it if the kernel refuses it. It
// never blocks, and must not overlap with Close.
func (c *Conn) Send(payload []byte) {
	// A pending ICMP error fails one call.
	for range 2 {
		if _, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(c.GetDescriptor()),
			uintptr(unsafe.Pointer(unsafe.SliceData(payload))), uintptr(len(payload)), unix.MSG_DONTWAIT, 0, 0); errno == 0 {
			return
		}
	}
}

// Statistics describe the kernel's buffers of a socket.
type Statistics struct {
	// BufferSize is the smaller of the two buffers, in the unit of Options.BufferSize.
	BufferSize int
	// DropCount counts the datagrams that did not fit the receive buffer, had a wrong
	// checksum or matched Options.Filter. It wraps around.
	DropCount uint32
}

// GetStatistics returns the zero value after Close.
func (c *Conn) GetStatistics() Statistics {
	values := socketfilter.ReadMemoryInfo(c.GetDescriptor())
	// Linux doubles a requested size to cover its overhead.
	return Statistics{int(min(values[unix.SK_MEMINFO_RCVBUF], values[unix.SK_MEMINFO_SNDBUF])) / 2, values[unix.SK_MEMINFO_DROPS]}
}

// SetReadDeadline makes Reader.Read return os.ErrDeadlineExceeded from deadline
// on. The zero time removes the deadline.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	return c.watch.file.SetReadDeadline(deadline)
}

// Close releases the socket. Pending and later reads return net.ErrClosed, and
// later writes count as dropped.
func (c *Conn) Close() error {
	inherit.Withdraw(int(c.number.Swap(noDescriptor)))
	if c.watch == nil {
		return c.socket.file.Close()
	}
	return errors.Join(c.watch.file.Close(), c.socket.file.Close())
}
