package cardlink

import (
	"context"

	"nsfr/internal/chassis/fib"
)

// SetAnchors appends fib.Batch.Anchors to the stream, without waiting.
func (p *Programmer) SetAnchors(anchors fib.Anchors) {
	p.appendDirectoryBatch(fib.Batch{Anchors: anchors})
}

// GetAnchors returns those of the directory that the cards are being given.
func (p *Programmer) GetAnchors() fib.Anchors { return p.replica.GetAnchors() }

// reportAnchors follows each frame that may have changed them. The caller holds mutex.
func (s *Server) reportAnchors() {
	if s.options.SetAnchors != nil {
		s.options.SetAnchors(s.options.Replica.GetAnchors())
	}
}

// CloseAfter closes the relay when ctx ends.
func (c *RelayConn) CloseAfter(ctx context.Context) {
	stop := context.AfterFunc(ctx, func() { _ = c.Close() }) // Read reports the end.
	context.AfterFunc(c.resumable.ctx, func() { stop() })
}
