package rib

import (
	"context"
	"slices"
	"sync"
	"time"

	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
)

// publisher programs the FIB, and releases routes for export once the cards
// hold them. Selection continues meanwhile.
type publisher struct {
	fib FIB
	// wake signals a publication, and expedite one that must not be delayed.
	wake, expedite wait.Signal
	pacer          pacer

	// programMutex serializes FIB.Program and guards lastSequence.
	programMutex sync.Mutex
	lastSequence uint64

	queueMutex sync.Mutex
	// queue is bounded by the backpressure of FIB.Program. A publication stays
	// in it until it is complete, so that reclamation sees its IDs.
	queue []publication
}

// publication is a set of routes or a barrier that waits for a FIB sequence number.
type publication struct {
	sequence uint64
	table    *table
	routes   []publishedRoute
	barrier  func()
}

type publishedRoute struct {
	id, attributeID uint32
	isDisplaced     bool
	// wasUnresolved is set for the first publication of an entry from the cards.
	wasUnresolved bool
}

func (p *publisher) program(t *table, changes []route.Change, routes []publishedRoute) {
	p.programMutex.Lock()
	defer p.programMutex.Unlock()
	if len(changes) > 0 {
		p.lastSequence = p.fib.Program(changes)
	}
	if len(routes) > 0 {
		p.enqueue(publication{sequence: p.lastSequence, table: t, routes: routes})
	}
}

func (p *publisher) getLastSequence() uint64 {
	p.programMutex.Lock()
	defer p.programMutex.Unlock()
	return p.lastSequence
}

// addBarrier calls action once everything programmed so far is published.
func (p *publisher) addBarrier(action func()) {
	p.enqueue(publication{sequence: p.getLastSequence(), barrier: action})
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

// run returns when ctx ends or the FIB fails.
func (p *publisher) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.wake:
		}
		deadline := time.Now().Add(p.pacer.getPublishInterval(time.Now()))
		if p.publishQueue(ctx) != nil {
			return
		}
		select {
		case <-ctx.Done():
		case <-p.expedite:
		case <-time.After(time.Until(deadline)):
			p.pacer.observeTimer(deadline, time.Now())
		}
	}
}

func (p *publisher) publishQueue(ctx context.Context) error {
	queue := p.getQueue()
	if len(queue) == 0 {
		return nil
	}
	if err := p.fib.WaitInstalled(ctx, queue[len(queue)-1].sequence); err != nil {
		return err
	}
	var changedTables [route.FamilyCount]*table
	for _, item := range queue {
		if item.table != nil {
			changedTables[item.table.family] = item.table
		}
	}
	for _, table := range changedTables {
		if table != nil {
			table.publish(queue)
		}
	}
	// A session that wakes after both families are published makes one write.
	for _, table := range changedTables {
		if table != nil {
			table.export.wakeMembers()
		}
	}
	for _, item := range queue {
		if item.barrier != nil {
			item.barrier()
		}
	}
	p.queueMutex.Lock()
	defer p.queueMutex.Unlock()
	p.queue = slices.Delete(p.queue, 0, len(queue))
	return nil
}
