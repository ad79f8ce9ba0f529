package cardlink

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// A relay resumes if its ends still have the bytes that were lost. minResendSize covers all but a backlog,
// and FullResendSize the socket buffers of both ends too.
const (
	minResendSize  = 128 << 10
	FullResendSize = 2 << 20
)

// resumableConn replaces a relay's fabric connection if that breaks, and repeats the bytes that
// were lost with it. Only Read does that, so it must be called for a failed Write to return.
type resumableConn struct {
	// Conn is the first connection, and only provides the addresses.
	net.Conn
	// resume sends RelayResume.
	resume func(ctx context.Context, inputOffset uint64) (net.Conn, RelayStatus, error)
	// ctx ends with Close, or when a resumption fails.
	ctx    context.Context
	cancel context.CancelFunc
	// inputOffset belongs to Read.
	inputOffset uint64

	// writeMutex precedes mutex. The byte at each recent output offset is at that index of output, modulo resendSize.
	writeMutex sync.Mutex
	output     []byte
	outputEnd  uint64
	resendSize uint64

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
	for {
		current, _ := c.getCurrent()
		count, err := current.Read(buffer)
		if c.inputOffset += uint64(count); count > 0 || err == nil {
			return count, nil
		}
		if errors.Is(err, os.ErrDeadlineExceeded) || c.ctx.Err() != nil {
			return 0, err
		}
		if !c.replaceConnection(current) {
			c.cancel()
			return 0, err
		}
	}
}

// replaceConnection reports false if the card refuses, as it does after any regular end of the input.
func (c *resumableConn) replaceConnection(broken net.Conn) bool {
	ctx, cancel := context.WithTimeout(c.ctx, CutOffTimeout)
	defer cancel()
	next, status, err := c.resume(ctx, c.inputOffset)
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
	c.current, c.replaced = resumed, make(chan struct{})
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
	c.writeMutex.Lock()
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
