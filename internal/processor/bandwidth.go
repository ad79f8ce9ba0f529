package processor

import (
	"context"
	"io"

	"golang.org/x/time/rate"

	"nsfr/internal/config"
	"nsfr/internal/session"
)

// bandwidthBurstBytes is about one write of a table transfer.
const bandwidthBurstBytes = 128 << 10

// sharedBandwidth enforces config.BGP.TotalBandwidthMbps. Each card paces its own
// ports, but only the processor sees their sum.
type sharedBandwidth struct{ limiter *rate.Limiter }

func newSharedBandwidth() sharedBandwidth {
	return sharedBandwidth{rate.NewLimiter(rate.Inf, bandwidthBurstBytes)}
}

// setMbps changes the limit. 0 is unlimited.
func (b sharedBandwidth) setMbps(mbps float64) {
	limit := rate.Inf
	if mbps > 0 {
		limit = rate.Limit(mbps * config.BytesPerMegabit)
	}
	b.limiter.SetLimit(limit)
}

// waitForBytes serves its callers in turn, a burst at a time.
func (b sharedBandwidth) waitForBytes(ctx context.Context, byteCount int) error {
	for ; byteCount > 0; byteCount -= bandwidthBurstBytes {
		if err := b.limiter.WaitN(ctx, min(byteCount, bandwidthBurstBytes)); err != nil {
			return err
		}
	}
	return nil
}

// pacedStream charges the UPDATEs of a session to bandwidth whenever isPaced
// returns true. Keepalives do not pass through it.
type pacedStream struct {
	session.Stream
	bandwidth sharedBandwidth
	isPaced   func() bool
}

func (s pacedStream) Export(ctx context.Context, writer io.Writer) error {
	return s.Stream.Export(ctx, writerFunc(func(data []byte) (int, error) {
		if s.isPaced() {
			if err := s.bandwidth.waitForBytes(ctx, len(data)); err != nil {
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
