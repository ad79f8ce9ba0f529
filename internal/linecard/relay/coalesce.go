package relay

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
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
// input before they are relayed to the processor. It is 0 at first. A delay of 0 also releases the
// input that waits, so that a successor finds all of it in the log, and selects it in its first pass.
func (r *Relay) SetInputDelay(delay time.Duration) {
	r.inputClock.setPeriod(delay)
}

// coalescer merges a series of small reads, each of which costs three system
// calls and a wakeup of the card and of the processor. It raises the socket's
// low-water mark, so bulk input and the end of the stream do not wait.
type coalescer struct {
	source tcp.Conn
	reader net.Conn
	// waitUntilReadable returns at the read deadline, or when the socket reaches its low-water mark or fails.
	waitUntilReadable func() error
	hasInput          func() bool
	clock             *inputClock

	smallReadCount int
	lastReadTime   time.Time
	isDelaying     bool
	// hasMoreInput is set if the last read filled its buffer.
	hasMoreInput bool
}

func newCoalescer(source tcp.Conn, clock *inputClock) *coalescer {
	return &coalescer{
		source: source, reader: tcp.WrapRaw(source), clock: clock,
		waitUntilReadable: wait.NewReadableWaiter(source, func(uintptr) {}), hasInput: tcp.NewInputCheck(source),
	}
}

// read may wait for more input after a series of small reads.
func (c *coalescer) read(buffer []byte) (byteCount int, err error) {
	delay := time.Duration(c.clock.period.Load())
	if delay > 0 && c.smallReadCount >= undelayedReadCount {
		byteCount, err = c.readDelayed(buffer)
	}
	if byteCount == 0 && err == nil {
		c.stopDelaying()
		byteCount, err = c.reader.Read(buffer)
	}
	now, maxGapTickCount := time.Now(), time.Duration(undelayedReadCount)
	if c.clock.recordRead(now) {
		maxGapTickCount *= maxIdleTickCount
	}
	if c.smallReadCount++; c.isBulkRead(byteCount) || now.Sub(c.lastReadTime) > maxGapTickCount*max(delay, 10*time.Millisecond) {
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

// readDelayed returns 0 and no error if undelayedReadCount waits bring no input, or the delay has become 0.
func (c *coalescer) readDelayed(buffer []byte) (int, error) {
	if !c.isDelaying {
		c.isDelaying = true
		setLowWaterMark(c.source, coalescingSize)
	}
	for count := 0; count < undelayedReadCount && c.clock.period.Load() > 0; count++ {
		if !c.hasMoreInput {
			c.clock.addWaiter(inputWaiter{source: c.source, hasInput: c.hasInput, skippableTickCount: maxIdleTickCount})
			_ = c.waitUntilReadable() // The read reports a failure of the socket.
			c.clock.removeWaiter(c.source)
		}
		c.hasMoreInput = false
		if byteCount, err := tcp.ReadAvailable(c.reader, buffer); byteCount > 0 || err != nil {
			return byteCount, err
		}
	}
	return 0, nil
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
