package tcp

import (
	"cmp"
	"errors"
	"io"
	"net"
	"syscall"
	"unsafe"
)

type conn struct {
	net.Conn
	raw syscall.RawConn
}

// WrapRaw returns a connection that reads and writes a TCP connection without telling the Go
// scheduler about the system calls.
//
// An ordinary system call in an idle process wakes the runtime's monitor thread,
// which then polls every 20 µs. For a connection that carries only heartbeats,
// that costs more than the I/O itself (journal/card-scheduling.md). The
// socket is non-blocking, so the calls need no monitoring.
//
// It has an effect only
// on a *net.TCPConn.
func WrapRaw(connection net.Conn) net.Conn {
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &conn{connection, raw}
		}
	}
	return connection
}

func (c *conn) Read(buffer []byte) (int, error) {
	count, err := transfer(c.raw.Read, syscall.SYS_READ, buffer)
	if err == nil && count == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (c *conn) Write(data []byte) (total int, err error) {
	for count := 0; total < len(data) && err == nil; total += count {
		count, err = transfer(c.raw.Write, syscall.SYS_WRITE, data[total:])
	}
	return total, err
}

// ReadAvailable reads what connection has received, and returns 0 instead of waiting.
func ReadAvailable(connection syscall.Conn, buffer []byte) (int, error) {
	if virtual, isVirtual := connection.(VirtualConn); isVirtual {
		return virtual.ReadAvailable(buffer)
	}
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	attemptOnce := func(attempt func(uintptr) bool) error { return raw.Control(func(socket uintptr) { attempt(socket) }) }
	count, err := transfer(attemptOnce, syscall.SYS_READ, buffer)
	switch {
	case errors.Is(err, syscall.EAGAIN):
		return 0, nil
	case err == nil && count == 0:
		return 0, io.EOF
	default:
		return count, err
	}
}

// transfer repeats the system call trap, through wait, until it would not block.
func transfer(wait func(func(uintptr) bool) error, trap uintptr, buffer []byte) (int, error) {
	var count uintptr
	var errno syscall.Errno
	err := wait(func(socket uintptr) (isDone bool) {
		for errno = syscall.EINTR; errno == syscall.EINTR; {
			count, _, errno = syscall.RawSyscall(trap, socket, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		}
		return errno != syscall.EAGAIN
	})
	if err != nil || errno != 0 {
		return 0, cmp.Or(err, error(errno))
	}
	return int(count), nil
}
