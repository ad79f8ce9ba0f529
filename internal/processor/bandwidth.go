package processor

import (
	"context"
	"io"

	"nsfr/internal/chassis/bandwidth"
	"nsfr/internal/config"
)

// minPacedWriteSize bounds the share of a paced session's bytes that watermarks take.
const minPacedWriteSize = 2 << 10

// pacedWriter charges the UPDATEs of a session to bandwidth whenever isPaced
// returns true. Keepalives do not pass through it. Each card paces its own ports,
// but only the processor sees their sum.
type pacedWriter struct {
	ctx       context.Context
	writer    io.Writer
	bandwidth bandwidth.Limiter
	isPaced   func() bool
}

func (w pacedWriter) Write(data []byte) (int, error) {
	if err := w.bandwidth.WaitWhileLimited(w.ctx, len(data), w.isPaced); err != nil {
		return 0, err
	}
	return w.writer.Write(data)
}

// hasPacedPort reports whether the neighbor's port has a BGP bandwidth.
func (n *neighbor) hasPacedPort() bool {
	return n.active.topology.Load().pacedNeighbors[n.address]
}

// getMaxWriteSize returns what the neighbor is sent in maxPortQueueTime while all paced neighbors
// are busy, or 0 if it is not paced. A withdrawal waits for one write of each of them.
func (n *neighbor) getMaxWriteSize() int {
	bytesPerSecond := float64(n.getBytesPerSecond())
	if bytesPerSecond == 0 {
		return 0
	}
	if current := n.active.topology.Load(); current.config.BGP.TotalBandwidthMbps > 0 {
		pacedCount := 0
		for _, isPaced := range current.pacedNeighbors {
			if isPaced {
				pacedCount++
			}
		}
		bytesPerSecond = min(bytesPerSecond, current.config.BGP.TotalBandwidthMbps*config.BytesPerMegabit/float64(max(pacedCount, 1)))
	}
	return max(int(bytesPerSecond*maxPortQueueTime.Seconds()), minPacedWriteSize)
}
