package relay

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// minPacedWindow is two segments of the largest size.
const minPacedWindow = 128 << 10

// readPacing decides when one direction of a connection reads.
type readPacing struct {
	// delay is that of a coalescer.
	delay *atomic.Int64
	// waitForBytes is called after byteCount bytes have been relayed.
	waitForBytes func(byteCount int)
}

func newUnpacedReads() readPacing { return readPacing{new(atomic.Int64), func(int) {}} }

// Write calls waitForBytes and discards data.
func (p readPacing) Write(data []byte) (int, error) {
	p.waitForBytes(len(data))
	return len(data), nil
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
