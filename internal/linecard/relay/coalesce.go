package relay

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// coalescingSize is the number of buffered bytes that are relayed without delay.
	coalescingSize = 16 << 10
	// undelayedReadCount exceeds the reads of a handshake or of the end of a table.
	undelayedReadCount = 4
)

// SetInputDelay sets how long the small messages of a burst may wait for more
// input before they are relayed to the processor. It is 0 at first.
func (r *Relay) SetInputDelay(delay time.Duration) {
	r.inputDelay.Store(int64(delay))
}

// coalescer merges a series of small reads, each of which costs three system
// calls and a wakeup of the card and of the processor. It raises the socket's
// low-water mark, so bulk input and the end of the stream do not wait.
type coalescer struct {
	readPacing
	source    *net.TCPConn
	rawSource syscall.RawConn

	smallReadCount int
	lastReadTime   time.Time
}

// read is fillPipe, which may wait for more input after a series of small reads.
func (c *coalescer) read() (filled *pipe, err error) {
	delay := time.Duration(c.delay.Load())
	if delay == 0 {
		c.smallReadCount = 0
		return fillPipe(c.rawSource, c.getReadSize())
	}
	if c.smallReadCount < undelayedReadCount {
		filled, err = fillPipe(c.rawSource, c.getReadSize())
	} else {
		filled, err = c.readDelayed(delay)
	}
	if err != nil {
		return nil, err
	}
	now := time.Now()
	if c.smallReadCount++; filled.size >= coalescingSize || now.Sub(c.lastReadTime) > undelayedReadCount*delay {
		c.smallReadCount = 0
	}
	c.lastReadTime = now
	return filled, nil
}

func (c *coalescer) readDelayed(delay time.Duration) (*pipe, error) {
	// All connections share their deadlines, so that each process wakes once for them.
	c.setWakeCondition(coalescingSize, time.Now().Add(delay-time.Duration(time.Now().UnixNano())%delay))
	filled, err := fillPipe(c.rawSource, c.getReadSize())
	c.setWakeCondition(1, time.Time{})
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return fillPipe(c.rawSource, c.getReadSize())
	}
	return filled, err
}

// setWakeCondition fails only on a closed socket, which the next read reports.
func (c *coalescer) setWakeCondition(byteCount int, deadline time.Time) {
	_ = configureSocket(c.rawSource, func(s socket) error {
		return unix.SetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount)
	})
	_ = c.source.SetReadDeadline(deadline)
}
