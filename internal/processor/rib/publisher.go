package rib

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/route"
)

// publisher programs the FIB, and releases routes for export once the cards
// hold them. Selection continues meanwhile.
type publisher struct {
	rib *RIB
	// wake signals a publication, and expedite one that must not be delayed.
	wake, expedite wait.Signal
	// tracksSequences is set once every published change has its own FIB sequence
	// number, which watermarks require.
	tracksSequences atomic.Bool
	work            hotloop.Step
	// busyTime was spent on routeCount routes since takeRouteCost. Only run's goroutine uses them.
	busyTime   time.Duration
	routeCount int

	// programMutex serializes FIB.Program and guards this group.
	programMutex sync.Mutex
	lastSequence uint64
	// sharesSequence is set if routes may have been published after lastSequence without a number of their own.
	sharesSequence bool

	// queueMutex guards this group. Writers of fib also hold programMutex.
	queueMutex sync.Mutex
	fib        FIB
	// cancelWait, unless nil, ends the publisher's wait for fib.
	cancelWait context.CancelFunc
	// queue is bounded by the backpressure of FIB.Program. A publication stays
	// in it until it is complete, so that reclamation sees its IDs.
	queue []publication
}

// publication is a set of routes or a barrier that waits for a FIB sequence number.
type publication struct {
	sequence uint64
	table    *table
	routes   []export.Route
	barrier  func()
	// isBackground is set for the routes of a round of a long pass.
	isBackground bool
	// endsPromotion is set for the barrier that follows the first pass of a promotion.
	endsPromotion bool
}

// standbyFIB stands in for the cards until a promotion.
type standbyFIB struct{}

func (standbyFIB) Program([]route.Change) uint64               { return 0 }
func (standbyFIB) WaitInstalled(context.Context, uint64) error { return nil }

func (p *publisher) setFIB(fib FIB, sequence uint64) {
	p.programMutex.Lock()
	defer p.programMutex.Unlock()
	p.queueMutex.Lock()
	defer p.queueMutex.Unlock()
	p.fib, p.lastSequence = fib, sequence
	if p.cancelWait != nil {
		p.cancelWait()
	}
}

func (p *publisher) waitInstalled(ctx context.Context, sequence uint64) error {
	p.queueMutex.Lock()
	fib := p.fib
	p.queueMutex.Unlock()
	return fib.WaitInstalled(ctx, sequence)
}

// waitForCards is waitInstalled, except that it outlasts a failure of the FIB: it
// then waits until setFIB has replaced that, or ctx ends.
func (p *publisher) waitForCards(ctx context.Context, sequence uint64) error {
	for ctx.Err() == nil {
		waitContext, cancel := context.WithCancel(ctx)
		p.queueMutex.Lock()
		fib := p.fib
		p.cancelWait = cancel
		p.queueMutex.Unlock()
		if fib.WaitInstalled(waitContext, sequence) == nil {
			cancel()
			return nil
		}
		<-waitContext.Done()
	}
	return ctx.Err()
}

// program sends changes, which it may overwrite, to the cards, and publishes routes behind them.
func (p *publisher) program(t *table, changes []route.Change, routes []export.Route) {
	p.programMutex.Lock()
	defer p.programMutex.Unlock()
	if len(changes) > 0 {
		p.lastSequence = p.programChanges(changes)
	}
	p.sharesSequence = p.sharesSequence || len(routes) > 0 && !p.tracksSequences.Load()
	// Watermarks also pass the changes that neighbors do not see.
	if len(routes) > 0 || len(changes) > 0 && t.rib.topology.Load().settings.NonstopRouting {
		p.enqueue(publication{sequence: p.lastSequence, table: t, routes: routes, isBackground: t.urgent.IsInRound()})
	}
}

// closeSharedSequence takes a sequence number that follows every route published so far.
// A watermark from before those routes is thus lower than the start of any later journal.
func (p *publisher) closeSharedSequence() {
	p.programMutex.Lock()
	defer p.programMutex.Unlock()
	if p.sharesSequence {
		p.lastSequence, p.sharesSequence = p.fib.Program(nil), false
	}
}

func (p *publisher) getLastSequence() uint64 {
	p.programMutex.Lock()
	defer p.programMutex.Unlock()
	return p.lastSequence
}

// addBarrier calls action once everything programmed so far is published.
func (p *publisher) addBarrier(action func()) { p.enqueueBarrier(publication{barrier: action}) }

func (p *publisher) enqueueBarrier(item publication) {
	p.programMutex.Lock()
	defer p.programMutex.Unlock()
	item.sequence = p.lastSequence
	p.enqueue(item)
	p.expedite.Notify()
}

func (p *publisher) enqueue(item publication) {
	p.queueMutex.Lock()
	defer p.queueMutex.Unlock()
	p.queue = append(p.queue, item)
	p.wake.Notify()
}

func (p *publisher) getQueue() []publication {
	p.queueMutex.Lock()
	defer p.queueMutex.Unlock()
	return slices.Clone(p.queue)
}

// run returns when ctx ends.
func (p *publisher) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.wake:
		}
		start, passCount := time.Now(), p.rib.selector.passCount.Load()
		if p.publishQueue(ctx) != nil {
			return
		}
		passCount = p.rib.selector.passCount.Load() - passCount
		var timerDelay time.Duration
		deadline := time.Now().Add(max(p.rib.pacer.GetPublishInterval(start)-time.Since(start), 0))
		select {
		case <-ctx.Done():
		case <-p.expedite:
		case <-time.After(time.Until(deadline)):
			timerDelay = time.Since(deadline)
		}
		p.rib.pacer.RecordPublication(passCount, timerDelay, time.Now())
	}
}

func (p *publisher) publishQueue(ctx context.Context) error {
	queue, start := p.getQueue(), time.Now()
	if end := slices.IndexFunc(queue, func(item publication) bool { return item.endsPromotion }) + 1; end > 0 && end < len(queue) {
		queue = queue[:end] // The neighbors need not wait for the cards to install later passes.
		p.wake.Notify()
	}
	switch {
	case len(queue) == 0:
	case p.rib.exporter.IsSuspended():
		if err := p.publishWhileSuspended(ctx, queue); err != nil {
			return err
		}
	default:
		if err := p.waitForCards(ctx, queue[len(queue)-1].sequence); err != nil {
			return err
		}
		start = time.Now()
		p.publishRoutes(queue)
	}
	if p.rib.isStandby.Load() {
		p.rib.exporter.RecordExports(ctx, p.rib.iterateOutputs)
	}
	p.busyTime += time.Since(start)
	for _, item := range queue {
		p.routeCount += len(item.routes)
		if item.barrier != nil {
			item.barrier()
		}
	}
	p.queueMutex.Lock()
	defer p.queueMutex.Unlock()
	p.queue = slices.Delete(p.queue, 0, len(queue))
	return nil
}

// publishWhileSuspended compares and encodes the routes while the cards install them. That is safe because no stream
// takes a task before the barrier that ends the promotion, and every barrier still waits for the cards.
func (p *publisher) publishWhileSuspended(ctx context.Context, queue []publication) error {
	last := &queue[len(queue)-1]
	p.publishRoutes(queue)
	if last.endsPromotion {
		for _, table := range p.rib.tables {
			table.export.PrepareFirstWrite()
		}
	}
	if !slices.ContainsFunc(queue, func(item publication) bool { return item.barrier != nil }) {
		return nil
	}
	return p.waitForCards(ctx, last.sequence)
}

// takeRouteCost returns the mean time that a route has taken since the last call. Only a barrier calls it.
func (p *publisher) takeRouteCost() time.Duration {
	cost := p.busyTime / time.Duration(max(p.routeCount, 1))
	p.busyTime, p.routeCount = 0, 0
	return cost
}

func (p *publisher) publishRoutes(queue []publication) {
	p.work.Begin()
	defer p.work.End()
	for _, table := range p.rib.tables {
		var selections []export.Selection
		for _, item := range queue {
			if item.table == table {
				selections = append(selections, export.Selection{Routes: item.routes, IsBackground: item.isBackground})
			}
		}
		table.export.Publish(selections, queue[0].sequence, queue[len(queue)-1].sequence)
	}
	if slices.ContainsFunc(queue, func(item publication) bool { return item.table != nil }) && !p.rib.exporter.IsSuspended() {
		p.rib.exporter.WakeStreams()
	}
}
