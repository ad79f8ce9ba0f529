package tcp

import (
	"errors"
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

// SetDeliveryTimeout makes the kernel end connection once the peer has accepted
// none of the pending data for timeout. It needs no CPU time in either process.
func SetDeliveryTimeout(connection net.Conn, timeout time.Duration) error {
	socket, isTCP := Unwrap(connection).(*net.TCPConn)
	if !isTCP {
		return fmt.Errorf("connection has type %T, expected TCP", connection)
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}

// SetSilenceTimeout is SetDeliveryTimeout that also probes an idle connection.
func SetSilenceTimeout(connection net.Conn, timeout time.Duration) error {
	if err := SetDeliveryTimeout(connection, timeout); err != nil {
		return err
	}
	socket, _ := Unwrap(connection).(*net.TCPConn)
	return socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: timeout / 2, Interval: time.Second})
}
