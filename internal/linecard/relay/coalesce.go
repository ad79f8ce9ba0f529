package relay

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/tcp"
)

const (
	// coalescingSize is the number of buffered bytes that are relayed without delay.
	coalescingSize = 64 << 10
	// bulkReadSize is the size from which an undelayed read shows a fast sender.
	bulkReadSize = 16 << 10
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
	source tcp.Conn
	reader net.Conn
	// waitUntilReadable returns at the read deadline, or when the socket reaches its low-water mark or fails.
	waitUntilReadable func() error
	// delay holds a time.Duration.
	delay *atomic.Int64

	smallReadCount int
	lastReadTime   time.Time
	isDelaying     bool
	// hasMoreInput is set if the last read filled its buffer.
	hasMoreInput bool
}

func newCoalescer(source tcp.Conn, delay *atomic.Int64) *coalescer {
	return &coalescer{source: source, reader: tcp.WrapRaw(source), waitUntilReadable: newReadableWaiter(source), delay: delay}
}

// newReadableWaiter returns coalescer.waitUntilReadable, which allocates only for an error.
func newReadableWaiter(source tcp.Conn) func() error {
	raw, err := source.SyscallConn()
	if err != nil {
		return func() error { return err }
	}
	var hasWaited bool
	attempt := func(uintptr) (isDone bool) {
		isDone, hasWaited = hasWaited, true
		return isDone
	}
	return func() error {
		hasWaited = false
		return raw.Read(attempt)
	}
}

// read may wait for more input after a series of small reads.
func (c *coalescer) read(buffer []byte) (byteCount int, err error) {
	delay := time.Duration(c.delay.Load())
	if delay > 0 && c.smallReadCount >= undelayedReadCount {
		byteCount, err = c.readDelayed(buffer, delay)
	}
	if byteCount == 0 && err == nil {
		c.stopDelaying()
		byteCount, err = c.reader.Read(buffer)
	}
	now := time.Now()
	if c.smallReadCount++; c.isBulkRead(byteCount) || now.Sub(c.lastReadTime) > undelayedReadCount*max(delay, 10*time.Millisecond) {
		c.smallReadCount = 0
	}
	c.lastReadTime, c.hasMoreInput = now, byteCount == len(buffer)
	return byteCount, err
}

// isBulkRead reports whether input arrives in large pieces by itself. A slow table
// transfer also reaches the low-water mark, but only because of the delay.
func (c *coalescer) isBulkRead(byteCount int) bool {
	if c.isDelaying {
		return byteCount >= 2*coalescingSize
	}
	return byteCount >= bulkReadSize
}

// readDelayed returns 0 and no error if undelayedReadCount intervals bring no input.
func (c *coalescer) readDelayed(buffer []byte, delay time.Duration) (int, error) {
	if !c.isDelaying {
		c.isDelaying = true
		setLowWaterMark(c.source, coalescingSize)
	}
	for range undelayedReadCount {
		if !c.hasMoreInput {
			// All connections share their deadlines, so that each process wakes once for them.
			c.waitForBulkInput(time.Now().Add(delay - time.Duration(time.Now().UnixNano())%delay))
		}
		c.hasMoreInput = false
		if byteCount, err := tcp.ReadAvailable(c.reader, buffer); byteCount > 0 || err != nil {
			return byteCount, err
		}
	}
	return 0, nil
}

// waitForBulkInput returns at deadline, or when the socket reaches its low-water mark or fails.
func (c *coalescer) waitForBulkInput(deadline time.Time) {
	if c.source.SetReadDeadline(deadline) != nil {
		return // The socket is closed, which the next read reports.
	}
	if err := c.waitUntilReadable(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		_ = c.source.SetReadDeadline(time.Time{})
	}
}

func (c *coalescer) stopDelaying() {
	if c.isDelaying {
		c.isDelaying = false
		setLowWaterMark(c.source, 1)
	}
}

// setLowWaterMark fails only on a closed socket, which the next read reports.
func setLowWaterMark(source tcp.Conn, byteCount int) {
	_ = configureConn(source, func(s socket) error {
		return unix.SetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount)
	})
}
