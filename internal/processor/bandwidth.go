package processor

import (
	"context"
	"io"

	"nsfr/internal/chassis/bandwidth"
)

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
	current := n.active.topology.Load()
	return current != nil && current.pacedNeighbors[n.address]
}
