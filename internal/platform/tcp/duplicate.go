package tcp

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// DuplicateSocket returns a new descriptor for connection, which is never that of a standard stream. The caller closes it.
func DuplicateSocket(connection syscall.Conn) (socket int, err error) {
	err = control(connection, func(descriptor int) (err error) {
		socket, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, unix.Stderr+1)
		return err
	})
	return socket, err
}
