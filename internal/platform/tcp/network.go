package tcp

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/inherit"
)

// Conn is a *net.TCPConn or a VirtualConn.
type Conn interface {
	net.Conn
	syscall.Conn
	CloseRead() error
	CloseWrite() error
	SetLinger(seconds int) error
	SetReadBuffer(byteCount int) error
	SetKeepAliveConfig(config net.KeepAliveConfig) error
}

// Listener is a listening socket whose connections implement Conn.
type Listener interface {
	net.Listener
	syscall.Conn
}

// VirtualConn is a connection of the simulator. Its descriptor carries no data. It ignores
// socket options, and answers the queries of this package itself.
type VirtualConn interface {
	Conn
	ReadAvailable(buffer []byte) (int, error)
	ReadInfo() (*unix.TCPInfo, error)
	GetQueueSize(request uint) int
	SetDeliveryTimeout(timeoutMs int)
}

// VirtualNetwork replaces the kernel's TCP in the simulator (docs/simulator.md).
type VirtualNetwork interface {
	Dial(ctx context.Context, local netip.Addr, remote netip.AddrPort) (Conn, error)
	Listen(local netip.AddrPort) (Listener, error)
	HandOff(connection Conn, name string) error
	ListenForHandoffs(name string) (net.Listener, error)
}

var virtualNetwork VirtualNetwork

// SetVirtualNetwork must precede any Dial or Listen. Only the simulator calls it.
func SetVirtualNetwork(network VirtualNetwork) { virtualNetwork = network }

// Dial connects to remote. The kernel chooses local if it is the zero value.
func Dial(ctx context.Context, dialer *net.Dialer, local, remote netip.AddrPort) (Conn, error) {
	if virtualNetwork != nil {
		return virtualNetwork.Dial(ctx, local.Addr(), remote)
	}
	connection, err := dialer.DialTCP(ctx, "tcp", local, remote)
	if err != nil {
		return nil, err
	}
	return connection, nil
}

// Listen opens or inherits local. network is "tcp", "tcp4" or "tcp6".
func Listen(config *net.ListenConfig, network string, local netip.AddrPort) (Listener, error) {
	if virtualNetwork != nil {
		listener, err := virtualNetwork.Listen(local)
		if err != nil || config.Control == nil {
			return listener, err
		}
		raw, _ := listener.SyscallConn() // It does not fail on a new listener.
		return listener, config.Control(network, local.String(), raw)
	}
	listener, isInherited, err := inherit.Listen("tcp "+local.String(), func() (net.Listener, error) {
		return config.Listen(context.Background(), network, local.String())
	})
	if err != nil || !isInherited {
		return listener, err
	}
	if config.Control != nil {
		raw, _ := listener.SyscallConn() // It does not fail on an open listener.
		if err := config.Control(network, local.String(), raw); err != nil {
			return nil, errors.Join(err, listener.Close())
		}
	}
	if config.KeepAlive < 0 {
		return listenerWithoutKeepAlive{listener}, nil
	}
	return listener, nil
}

// listenerWithoutKeepAlive undoes the default of an inherited listener.
type listenerWithoutKeepAlive struct{ Listener }

func (l listenerWithoutKeepAlive) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if socket, isTCP := connection.(*net.TCPConn); isTCP {
		_ = socket.SetKeepAlive(false) // A failure shows in the first read.
	}
	return connection, err
}

// control calls action with the descriptor of connection.
func control(connection syscall.Conn, action func(descriptor int) error) error {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = action(int(descriptor)) })
	return errors.Join(controlErr, err)
}

// GetQueueSize returns the bytes in the queue that request names, SIOCINQ or SIOCOUTQ, or 0 for a closed socket.
func GetQueueSize(connection Conn, request uint) (size int) {
	if virtual, isVirtual := connection.(VirtualConn); isVirtual {
		return virtual.GetQueueSize(request)
	}
	_ = control(connection, func(descriptor int) (err error) {
		size, err = unix.IoctlGetInt(descriptor, request)
		return err
	})
	return size
}
