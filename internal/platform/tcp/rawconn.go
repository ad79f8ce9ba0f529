package tcp

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

type conn struct {
	net.Conn
	reading, writing, polling operation
}

// WrapRaw returns a connection that reads and writes a TCP connection without telling the Go
// scheduler about the system calls.
//
// An ordinary system call in an idle process wakes the runtime's monitor thread,
// which then polls every 20 µs. For a connection that carries only heartbeats,
// that costs more than the I/O itself (journal/card-scheduling.md). The
// socket is non-blocking, so the calls need no monitoring.
//
// It has an effect only on a *net.TCPConn, whose reads and writes then allocate nothing.
func WrapRaw(connection net.Conn) net.Conn {
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			return newConn(tcp, raw)
		}
	}
	return connection
}

func newConn(socket net.Conn, raw syscall.RawConn) *conn {
	c := &conn{Conn: socket}
	attemptRead, attemptWrite := c.reading.bind(syscall.SYS_READ), c.writing.bind(syscall.SYS_WRITE)
	attemptPoll := c.polling.bind(syscall.SYS_READ)
	attemptOnce := func(socket uintptr) { attemptPoll(socket) }
	c.reading.run = func() error { return raw.Read(attemptRead) }
	c.writing.run = func() error { return raw.Write(attemptWrite) }
	c.polling.run = func() error { return raw.Control(attemptOnce) }
	return c
}

func (c *conn) Read(buffer []byte) (int, error) {
	count, err := c.reading.transfer(buffer)
	if err == nil && count == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (c *conn) Write(data []byte) (total int, err error) {
	for count := 0; total < len(data) && err == nil; total += count {
		count, err = c.writing.transfer(data[total:])
	}
	return total, err
}

// ReadAvailable reads what connection has received, and returns 0 instead of waiting. connection is a Conn,
// or the result of WrapRaw for one.
func ReadAvailable(connection net.Conn, buffer []byte) (int, error) {
	if virtual, isVirtual := connection.(VirtualConn); isVirtual {
		return virtual.ReadAvailable(buffer)
	}
	wrapped, isWrapped := WrapRaw(connection).(*conn)
	if !isWrapped {
		return 0, fmt.Errorf("connection has type %T, expected TCP", connection)
	}
	count, err := wrapped.polling.transfer(buffer)
	switch {
	case errors.Is(err, syscall.EAGAIN):
		return 0, nil
	case err == nil && count == 0:
		return 0, io.EOF
	default:
		return count, err
	}
}

// NewInputCheck returns a function that reports whether connection has unread bytes or is closed locally. Like the calls of
// WrapRaw, it bypasses the scheduler and allocates nothing. It is not safe for concurrent use.
func NewInputCheck(connection Conn) func() bool {
	raw, err := connection.SyscallConn()
	if _, isVirtual := connection.(VirtualConn); isVirtual || err != nil {
		return func() bool { return GetQueueSize(connection, unix.SIOCINQ) > 0 }
	}
	var byteCount int32
	var errno syscall.Errno
	query := func(socket uintptr) {
		_, _, errno = syscall.RawSyscall(syscall.SYS_IOCTL, socket, unix.SIOCINQ, uintptr(unsafe.Pointer(&byteCount)))
	}
	return func() bool { return raw.Control(query) != nil || errno != 0 || byteCount > 0 }
}

// operation holds the arguments and results of a system call, which a closure for each call would move to the heap.
type operation struct {
	// run passes the result of bind to the syscall.RawConn.
	run func() error

	mutex  sync.Mutex
	buffer []byte
	count  uintptr
	errno  syscall.Errno
}

// bind returns a function that makes the system call trap, and reports false if that would block.
func (o *operation) bind(trap uintptr) func(socket uintptr) (isDone bool) {
	return func(socket uintptr) bool {
		data := unsafe.Pointer(unsafe.SliceData(o.buffer))
		for o.errno = syscall.EINTR; o.errno == syscall.EINTR; {
			o.count, _, o.errno = syscall.RawSyscall(trap, socket, uintptr(data), uintptr(len(o.buffer)))
		}
		return o.errno != syscall.EAGAIN
	}
}

func (o *operation) transfer(buffer []byte) (int, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.buffer, o.errno = buffer, 0
	err := o.run()
	o.buffer = nil
	if err != nil || o.errno != 0 {
		return 0, cmp.Or(err, error(o.errno))
	}
	return int(o.count), nil
}
