package cardlink

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

// A relay resumes if its ends still have the bytes that were lost. minResendSize covers all but a backlog,
// and FullResendSize the socket buffers of both ends too.
const (
	minResendSize  = 128 << 10
	FullResendSize = 2 << 20
)

const (
	// breakCheckInterval is how often the connection is checked while no Read is in progress.
	breakCheckInterval = 500 * time.Millisecond
	// resumeRetryDelay separates the attempts that do not reach the card.
	resumeRetryDelay = 100 * time.Millisecond
)

// resumableConn replaces a relay's fabric connection if that breaks, and repeats the bytes that
// were lost with it. Only Read reports that this has failed, so it must be called for a failed Write to return.
type resumableConn struct {
	// Conn is the first connection, and only provides the addresses.
	net.Conn
	// resume sends RelayResume.
	resume func(ctx context.Context, inputOffset uint64) (net.Conn, RelayStatus, error)
	clock  wait.StarvationClock
	// ctx ends with Close, or when a resumption fails.
	ctx    context.Context
	cancel context.CancelFunc

	// readMutex precedes writeMutex. socket is current without its wrapper.
	readMutex sync.Mutex
	socket    net.Conn
	// inputOffset includes drained, the unread input of broken connections. readError follows that input.
	inputOffset      atomic.Uint64
	drained          bytes.Buffer
	readError        error
	isCheckScheduled atomic.Bool

	// writeMutex precedes mutex. The byte at each recent output offset is at that index of output, modulo resendSize.
	writeMutex sync.Mutex
	output     []byte
	outputEnd  uint64
	resendSize uint64
	// drainEnd is replaced while drain has ended the output of the current connection, and otherwise nil.
	drainEnd <-chan struct{}

	mutex   sync.Mutex
	current net.Conn
	// replaced is closed when current changes.
	replaced     chan struct{}
	readDeadline time.Time
}

func (c *resumableConn) getCurrent() (net.Conn, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current, c.replaced
}

func (c *resumableConn) Read(buffer []byte) (int, error) {
	defer c.scheduleBreakCheck()
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if c.drained.Len() > 0 {
		return c.drained.Read(buffer)
	}
	c.drained = bytes.Buffer{}
	for c.readError == nil {
		current, _ := c.getCurrent()
		count, err := current.Read(buffer)
		if c.inputOffset.Add(uint64(count)); count > 0 || err == nil {
			return count, nil
		}
		if errors.Is(err, os.ErrDeadlineExceeded) || c.ctx.Err() != nil {
			return 0, err
		}
		if !c.replaceConnection(current) {
			c.readError = err
		}
	}
	c.cancel()
	return 0, c.readError
}

func (c *resumableConn) scheduleBreakCheck() {
	if c.ctx.Err() == nil && c.isCheckScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(breakCheckInterval, c.checkForBreak)
	}
}

// checkForBreak resumes the relay while the caller of Read is busy, since the card's timeout runs from the break.
func (c *resumableConn) checkForBreak() {
	if c.isCheckScheduled.Store(false); !c.readMutex.TryLock() {
		return // That Read detects a break, and schedules the next check.
	}
	defer c.scheduleBreakCheck()
	defer c.readMutex.Unlock()
	if c.readError == nil && tcp.HasEnded(c.socket) {
		c.replaceAfterInput()
	}
}

// replaceAfterInput moves the rest of the input to drained, and then resumes the relay. It gives
// up if the card has not closed the connection within breakCheckInterval. It requires readMutex.
func (c *resumableConn) replaceAfterInput() {
	broken, _ := c.getCurrent()
	_ = broken.SetReadDeadline(time.Now().Add(breakCheckInterval)) // A failure shows in ReadFrom.
	count, err := c.drained.ReadFrom(broken)
	if c.inputOffset.Add(uint64(count)); errors.Is(err, os.ErrDeadlineExceeded) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		_ = broken.SetReadDeadline(c.readDeadline)
	} else if !c.replaceConnection(broken) {
		c.readError = cmp.Or(err, io.EOF)
	}
}

// requestResumption repeats RelayResume until the card answers, for at most CutOffTimeout of running time.
func (c *resumableConn) requestResumption() (net.Conn, RelayStatus, error) {
	ctx, cancel := c.clock.WithRunningTimeout(c.ctx, CutOffTimeout)
	defer cancel()
	for {
		next, status, err := c.resume(ctx, c.inputOffset.Load())
		if err == nil || errors.As(err, new(refusalError)) {
			return next, status, err
		}
		select {
		case <-time.After(resumeRetryDelay):
		case <-ctx.Done():
			return nil, status, err
		}
	}
}

// replaceConnection reports false if the card refuses, as it does after any regular end of the input.
// The caller holds readMutex.
func (c *resumableConn) replaceConnection(broken net.Conn) bool {
	next, status, err := c.requestResumption()
	if err != nil {
		return false
	}
	_ = broken.Close() // It ends a blocked Write.
	c.writeMutex.Lock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.outputEnd-status.OutputOffset > c.resendSize || c.ctx.Err() != nil {
		c.writeMutex.Unlock()
		_ = next.Close()
		return false
	}
	resumed := WrapRelaySocket(next)
	_ = resumed.SetReadDeadline(c.readDeadline) // A failure shows in the next Read, as do those of the writes.
	close(c.replaced)
	c.socket, c.current, c.replaced, c.drainEnd = next, resumed, make(chan struct{}), nil
	go func() {
		defer c.writeMutex.Unlock()
		for offset := status.OutputOffset; offset < c.outputEnd; {
			part := c.output[offset%c.resendSize:]
			part = part[:min(uint64(len(part)), c.outputEnd-offset)]
			_, _ = resumed.Write(part)
			offset += uint64(len(part))
		}
	}()
	return true
}

func (c *resumableConn) Write(data []byte) (int, error) {
	if !c.lockForWrite() {
		return 0, net.ErrClosed
	}
	c.recordOutput(data)
	current, replaced := c.getCurrent()
	count, err := current.Write(data)
	if c.writeMutex.Unlock(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		return count, err
	}
	select {
	case <-replaced:
		return len(data), nil
	case <-c.ctx.Done():
		return count, err
	}
}

func (c *resumableConn) recordOutput(data []byte) {
	if size := int(min(c.outputEnd+uint64(len(data)), c.resendSize)); size > len(c.output) {
		c.output = append(c.output, make([]byte, size-len(c.output))...)
	}
	for len(data) > 0 {
		count := copy(c.output[c.outputEnd%c.resendSize:], data)
		data, c.outputEnd = data[count:], c.outputEnd+uint64(count)
	}
}

func (c *resumableConn) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDeadline = deadline
	return c.current.SetReadDeadline(deadline)
}

// SetWriteDeadline applies only until the next resumption.
func (c *resumableConn) SetWriteDeadline(deadline time.Time) error {
	current, _ := c.getCurrent()
	return current.SetWriteDeadline(deadline)
}

func (c *resumableConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *resumableConn) Close() error {
	c.cancel()
	current, _ := c.getCurrent()
	return current.Close()
}

// KeepFullOutput lets the relay resume even with a backlog, for a neighbor that would delete
// its routes after a reset. It costs up to FullResendSize bytes, and must precede the export.
func (c *RelayConn) KeepFullOutput() {
	c.resumable.writeMutex.Lock()
	defer c.resumable.writeMutex.Unlock()
	if c.resumable.outputEnd <= minResendSize {
		c.resumable.resendSize = FullResendSize
	}
}

// NewResendBuffer returns resident memory for SetResendBuffer. Its page faults would otherwise delay a takeover.
func NewResendBuffer() []byte {
	buffer := make([]byte, minResendSize)
	for offset := 0; offset < len(buffer); offset += os.Getpagesize() {
		buffer[offset] = 1
	}
	return buffer
}

// SetResendBuffer gives the relay the memory for its recent output. It must precede the first Write. buffer may be nil.
func (c *RelayConn) SetResendBuffer(buffer []byte) {
	c.resumable.writeMutex.Lock()
	defer c.resumable.writeMutex.Unlock()
	c.resumable.output = buffer
}
