package relay

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// minPacedWindow is two segments of the largest size.
const minPacedWindow = 128 << 10

// readPacing decides when one direction of a connection reads.
type readPacing struct {
	// delay holds the time.Duration of a coalescer.
	delay *atomic.Int64
	// getReadSize bounds the next read, so that no neighbor waits long behind another.
	getReadSize func() int
	// waitForBytes is called after each read.
	waitForBytes func(byteCount int)
}

func newUnpacedReads() readPacing {
	return readPacing{new(atomic.Int64), func() int { return maxSpliceSize }, func(int) {}}
}

// newInputPacing applies to what the neighbor of c sends until ctx ends.
func (r *Relay) newInputPacing(ctx context.Context, c *connection) readPacing {
	return readPacing{
		delay: &r.inputDelay,
		getReadSize: func() int {
			if c.isPaced.Load() {
				return r.inputBandwidth.GetTurnSize(maxSpliceSize)
			}
			return maxSpliceSize
		},
		waitForBytes: func(byteCount int) {
			if c.isPaced.Load() {
				_ = r.inputBandwidth.WaitForBytes(ctx, byteCount) // The end of the term also closes c.
			}
		},
	}
}

// pacedReader applies a readPacing, without its delay, where splice cannot be used.
type pacedReader struct {
	source io.Reader
	pacing readPacing
}

func (r pacedReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer[:min(len(buffer), r.pacing.getReadSize())])
	r.pacing.waitForBytes(count)
	return count, err
}

// SetInputMbps paces the sum of what the neighbors with a BytesPerSecond send.
// After a takeover they all resend their tables at once, which could fill a shared
// link and delay BFD. 0 is unlimited. Call it before SetNeighbors.
func (r *Relay) SetInputMbps(mbps float64) {
	r.inputBandwidth.SetMbps(mbps)
}

// limitReceiveWindow makes a sender notice paced reads. A buffer that the kernel
// sizes itself would first accept several MiB at the sender's own rate.
func (s socket) limitReceiveWindow(bytesPerSecond int) error {
	info, err := unix.GetsockoptTCPInfo(int(s), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return err
	}
	roundTrip := time.Duration(info.Rtt) * time.Microsecond
	return unix.SetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_RCVBUF, max(minPacedWindow, int(roundTrip.Seconds()*float64(bytesPerSecond))))
}
