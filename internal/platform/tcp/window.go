package tcp

import (
	"math"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxQueueDelay is the time in which a reader should consume each queue before it.
	maxQueueDelay = 250 * time.Millisecond
	minWindowSize = 32 << 10
	// minReceiveWindow is one loopback segment. With less, the sender waits for its persist timer.
	minReceiveWindow = 64 << 10
	// A measurement ends after sampleSize bytes, which exceeds what the later queues
	// absorb at minWindowSize, or after sampleTime.
	sampleSize = 2 * largeBufferSize
	sampleTime = 2 * maxQueueDelay
)

// window is the number of bytes that a reader consumes in maxQueueDelay. Nothing
// overtakes queued bytes, so fixed sizes would delay a withdrawal behind a slow table
// transfer by tens of seconds (journal/slow-core.md).
type window struct {
	size int
	// byteCount and busyTime belong to the running measurement.
	byteCount int
	busyTime  time.Duration
}

// addSample takes the time that byteCount bytes took to consume, and reports whether that ends a measurement.
func (w *window) addSample(byteCount int, busyTime time.Duration) bool {
	w.byteCount, w.busyTime = w.byteCount+byteCount, w.busyTime+busyTime
	if w.byteCount < sampleSize && w.busyTime < sampleTime {
		return false
	}
	size := int64(w.byteCount) * int64(maxQueueDelay) / int64(max(w.busyTime, 1))
	*w = window{size: int(min(max(size, minWindowSize), largeBufferSize))}
	return true
}

// limitQueues bounds the unread bytes of source and the unsent bytes of destination,
// or removes both bounds if the window has its full size.
func (w *window) limitQueues(source, destination net.Conn) {
	size := w.size
	if size == largeBufferSize {
		size = math.MaxInt32
	}
	// Either call fails only for a connection that is absent, closed or not TCP.
	_ = setOption(source, unix.TCP_WINDOW_CLAMP, max(size, minReceiveWindow))
	_ = setOption(destination, unix.TCP_NOTSENT_LOWAT, size)
}
