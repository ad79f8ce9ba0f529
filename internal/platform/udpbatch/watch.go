package udpbatch

import "golang.org/x/sys/unix"

// backlogCount is the size of a batch that shows that more input is on its way.
const backlogCount = 16

// inputWatch is an epoll instance that Go's poller watches in place of a socket.
//
// On the socket itself, the poller would wake an idle thread for every datagram
// that is sent (as writability) or that arrives while the reader is busy. The
// watch reports input only, and is disabled under load, as a network driver
// masks its interrupt. journal/forwarding.md has the effect of each.
type inputWatch struct {
	descriptor
	epoll int
	// isEnabled is guarded by the read lock of descriptor.
	isEnabled bool
}

func newInputWatch() (*inputWatch, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(epoll, true)
	return &inputWatch{descriptor: newDescriptor(epoll, "epoll"), epoll: epoll}, err
}

// setEnabled leaves isEnabled unchanged if the kernel refuses the change.
func (w *inputWatch) setEnabled(socket int, isEnabled bool) {
	operation := unix.EPOLL_CTL_DEL
	if isEnabled {
		operation = unix.EPOLL_CTL_ADD
	}
	if isEnabled != w.isEnabled && unix.EpollCtl(w.epoll, operation, socket, &unix.EpollEvent{Events: unix.EPOLLIN}) == nil {
		w.isEnabled = isEnabled
	}
}
