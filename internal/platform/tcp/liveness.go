package tcp

import (
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Unwrap returns the connection beneath TLS. Unlike a TLS connection, it closes
// without waiting for the peer.
func Unwrap(connection net.Conn) net.Conn {
	if wrapper, isWrapper := connection.(interface{ NetConn() net.Conn }); isWrapper {
		return Unwrap(wrapper.NetConn())
	}
	return connection
}

// ReadInfo returns the TCP_INFO of connection.
func ReadInfo(connection net.Conn) (info *unix.TCPInfo, err error) {
	switch socket := Unwrap(connection).(type) {
	case VirtualConn:
		return socket.ReadInfo()
	case Conn:
		err = control(socket, func(descriptor int) (err error) {
			info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
			return err
		})
	default:
		return nil, fmt.Errorf("connection has type %T, expected TCP", connection)
	}
	if err != nil {
		return nil, fmt.Errorf("read TCP_INFO: %w", err)
	}
	return info, nil
}

// HasEnded reports whether connection is known to be closed or reset, even if it has unread input.
func HasEnded(connection net.Conn) bool {
	info, err := ReadInfo(connection)
	return err == nil && info.State != unix.BPF_TCP_ESTABLISHED
}

// SetDeliveryTimeout makes the kernel end connection once the peer has accepted
// none of the pending data for timeout. It needs no CPU time in either process.
func SetDeliveryTimeout(connection net.Conn, timeout time.Duration) error {
	switch socket := Unwrap(connection).(type) {
	case VirtualConn:
		socket.SetDeliveryTimeout(int(timeout.Milliseconds()))
		return nil
	case Conn:
		return control(socket, func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
	default:
		return fmt.Errorf("connection has type %T, expected TCP", connection)
	}
}

// SetSilenceTimeout is SetDeliveryTimeout that also probes an idle connection.
func SetSilenceTimeout(connection net.Conn, timeout time.Duration) error {
	if err := SetDeliveryTimeout(connection, timeout); err != nil {
		return err
	}
	socket, _ := Unwrap(connection).(Conn)
	return socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: timeout / 2, Interval: time.Second})
}
