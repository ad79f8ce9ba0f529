package fabric

import (
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/tcp"
)

// GetReceiveSilence returns the time since the kernel last received data on a
// connection of an Endpoint, whether or not that data has been read.
func GetReceiveSilence(connection net.Conn) (time.Duration, error) {
	socket, isTCP := tcp.Unwrap(connection).(*net.TCPConn)
	if !isTCP {
		return 0, fmt.Errorf("connection has type %T, expected TCP", connection)
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var info *unix.TCPInfo
	controlErr := raw.Control(func(socket uintptr) { info, err = unix.GetsockoptTCPInfo(int(socket), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if err = errors.Join(controlErr, err); err != nil {
		return 0, fmt.Errorf("read TCP_INFO: %w", err)
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond, nil
}
