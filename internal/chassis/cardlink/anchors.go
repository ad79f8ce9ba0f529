package cardlink

import (
	"context"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
)

// SetAnchors appends fib.Batch.Anchors to the stream, without waiting.
func (p *Programmer) SetAnchors(anchors fib.Anchors) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.anchorsSequence = p.sendDirectoryBatch(fib.Batch{Anchors: anchors})
}

// WaitForAnchors returns when card has applied every SetAnchors so far, or ctx ends.
func (p *Programmer) WaitForAnchors(ctx context.Context, card fabric.Member) {
	defer context.AfterFunc(ctx, p.wakeWaiters)()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	own, sequence := p.links[card-fabric.ProcessorCount], p.anchorsSequence
	_ = p.waitForLinks(ctx, func(*link) bool { return own.Sequence < sequence }, func(*link) bool { return false }) // Only a context fails.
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
