package processor

import (
	"context"
	"io"

	"nsfr/internal/chassis/bandwidth"
	"nsfr/internal/processor/session"
)

// pacedStream charges the UPDATEs of a session to bandwidth whenever isPaced
// returns true. Keepalives do not pass through it. Each card paces its own ports,
// but only the processor sees their sum.
type pacedStream struct {
	session.Stream
	bandwidth bandwidth.Limiter
	isPaced   func() bool
}

func (s pacedStream) Export(ctx context.Context, writer io.Writer) error {
	return s.Stream.Export(ctx, writerFunc(func(data []byte) (int, error) {
		if s.isPaced() {
			if err := s.bandwidth.WaitForBytes(ctx, len(data)); err != nil {
				return 0, err
			}
		}
		return writer.Write(data)
	}))
}

type writerFunc func(data []byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// hasPacedPort reports whether the neighbor's port has a BGP bandwidth.
func (n *neighbor) hasPacedPort() bool {
	current := n.active.topology.Load()
	return current != nil && current.pacedNeighbors[n.address]
}
