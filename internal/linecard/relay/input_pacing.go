package relay

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// minPacedWindow is two segments of the largest size.
const minPacedWindow = 128 << 10

// readPacing decides when the card reads from a neighbor.
type readPacing struct {
	clock *inputClock
	// getReadSize bounds the next read, so that no neighbor waits long behind another.
	getReadSize func() int
	// waitForBytes is called after each read.
	waitForBytes func(byteCount int)
}

// newInputPacing applies to what the neighbor of c sends.
func (r *Relay) newInputPacing(c *connection) readPacing {
	return readPacing{
		clock: &r.inputClock,
		getReadSize: func() int {
			if c.isPaced.Load() {
				return r.inputBandwidth.GetTurnSize(math.MaxInt32)
			}
			return math.MaxInt32
		},
		waitForBytes: func(byteCount int) {
			if c.isPaced.Load() {
				_ = r.inputBandwidth.WaitForBytes(c.ctx, byteCount) // It fails only when c is closed.
			}
		},
	}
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
