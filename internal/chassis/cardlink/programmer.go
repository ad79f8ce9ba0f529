package cardlink

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
)

const (
	// slowCardTimeout is how long one card may delay the others.
	slowCardTimeout = time.Second
	// maxBatchesInFlight is the number of uninstalled batches at which Program blocks.
	maxBatchesInFlight = 256
	// maxBatchSize is the number of route changes in a batch. It bounds the time
	// for which a card holds its locks.
	maxBatchSize = 1024
)

// CardState is the processor's view of one card.
type CardState struct {
	// Lost is set while the card is dead or unreachable, or has not received
	// the FIB since then. Its ports count as down.
	Lost bool
	// LossCount counts the losses, so that none is missed between two reads.
	// While it is 0, the card forwards with the FIB that it had before this epoch.
	LossCount uint64
	// Synchronized is set while the card keeps up with the stream.
	Synchronized bool
	// Sequence is the last batch that the card has acknowledged.
	Sequence uint64
	Ports    []PortState
	// Retained is the card's latest answer to Retain on its current connection.
	Retained Retained
}

// Programmer keeps the replicas of all cards equal to its own for one epoch.
// Call ReadTail or ReadBack before any method that changes the FIB. It is safe for
// concurrent use, and no method blocks once its context has ended.
type Programmer struct {
	ctx       context.Context
	endpoint  *fabric.Endpoint
	epoch     fabric.Epoch
	logger    *slog.Logger
	startTime time.Time
	// ready is closed when replica holds the FIB that was read back.
	ready                  chan struct{}
	cardsChanged, advanced wait.Signal
	pdus                   chan PDU
	// inheritedPosition is that of the FIB which ReadTail has adopted. It does not change once ready is closed.
	inheritedPosition fib.Position
	// routesMutex precedes mutex. PauseRoutes holds it.
	routesMutex sync.Mutex

	mutex sync.Mutex
	// progress is signaled on every change to a link.
	progress *sync.Cond
	links    []*link
	replica  *fib.Replica
	journal  *journal
	// sequence is that of the last batch, and startSequence that of the FIB that was read back.
	sequence, startSequence uint64
	// installedSequence is the last batch that every synchronized card has acknowledged.
	installedSequence uint64
	// awaitedSequence is the last batch for which WaitInstalled has returned.
	awaitedSequence atomic.Uint64
	// anchorsSequence is the batch of the last SetAnchors. mutex guards it.
	anchorsSequence uint64
	settings        EncodedSettings
}

// NewProgrammer starts connecting to every card, and reconnects until ctx ends.
func NewProgrammer(ctx context.Context, endpoint *fabric.Endpoint, epoch fabric.Epoch, logger *slog.Logger) *Programmer {
	programmer := &Programmer{
		ctx: ctx, endpoint: endpoint, epoch: epoch, logger: logger, startTime: time.Now(),
		ready: make(chan struct{}), cardsChanged: wait.NewSignal(), advanced: wait.NewSignal(), replica: fib.NewReplica(),
		journal: newJournal(fib.Status{}), pdus: make(chan PDU, pduQueueCapacity),
	}
	programmer.progress = sync.NewCond(&programmer.mutex)
	context.AfterFunc(ctx, programmer.wakeWaiters)
	for slot := range endpoint.MemberCount() - fabric.ProcessorCount {
		programmer.links = append(programmer.links, newLink(programmer, fabric.CardMember(slot)))
	}
	for _, link := range programmer.links {
		go link.run()
	}
	return programmer
}

// SetReachability names the cards that exchange heartbeats with this processor
// (reachable) and with any process that it reaches (alive). A card that is not
// alive is lost at once, and one that is only unreachable after CutOffTimeout.
func (p *Programmer) SetReachability(reachable, alive fabric.MemberSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, link := range p.links {
		link.setUnreachable(!reachable.Contains(link.member))
		if !alive.Contains(link.member) {
			link.markLost(errUnreachable)
		}
	}
}

// CardsChanged is signaled when a card is lost or back, or reports its ports.
func (p *Programmer) CardsChanged() <-chan struct{} { return p.cardsChanged }

// Advanced is signaled when the cards have installed more.
func (p *Programmer) Advanced() <-chan struct{} { return p.advanced }

// GetCards returns the state of each card, by slot.
func (p *Programmer) GetCards() []CardState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	cards := make([]CardState, len(p.links))
	for slot, link := range p.links {
		cards[slot] = link.CardState
	}
	return cards
}

// GetStatus summarizes the FIB that the cards are being given.
func (p *Programmer) GetStatus() fib.Status { return p.replica.GetStatus() }

// GetDirectory returns a copy of the directory that the cards are being given.
func (p *Programmer) GetDirectory() fib.Directory { return p.replica.GetDirectory() }

// Configure sends settings to every card, behind the batches so far.
func (p *Programmer) Configure(settings EncodedSettings) (sequence uint64) {
	p.mutex.Lock()
	p.settings = settings
	for _, link := range p.links {
		link.sendSettings()
	}
	p.mutex.Unlock()
	return p.appendDirectoryBatch(fib.Batch{Ports: settings.portNames})
}

// SetInputDelay tells the connected cards how long they may hold small BGP
// messages to relay them together. It sends only changes, and does not wait.
func (p *Programmer) SetInputDelay(delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, link := range p.links {
		if link.inputDelay != delay {
			link.inputDelay = delay
			link.enqueue(frame{frameInputDelay, encodeJSON(delay)})
		}
	}
}

// UpdateNeighbors appends one batch of directory changes to the stream, without waiting.
func (p *Programmer) UpdateNeighbors(updates ...fib.NeighborUpdate) (sequence uint64) {
	return p.appendDirectoryBatch(fib.Batch{Neighbors: updates})
}

// ConfirmAdvertised appends fib.Batch.AdvertisedSequence to the stream, without waiting.
func (p *Programmer) ConfirmAdvertised(sequence uint64) {
	p.appendDirectoryBatch(fib.Batch{AdvertisedSequence: sequence})
}

// ConfirmSelected appends fib.Batch.SelectedRevision to the stream, without waiting.
func (p *Programmer) ConfirmSelected(revision uint64) {
	p.appendDirectoryBatch(fib.Batch{SelectedRevision: revision})
}

// Program appends changes to the stream. It blocks while the cards are
// maxBatchesInFlight behind.
func (p *Programmer) Program(changes []route.Change) (sequence uint64) {
	if len(changes) == 0 {
		return p.appendDirectoryBatch(fib.Batch{})
	}
	var batches []RouteBatch
	for chunk := range slices.Chunk(changes, maxBatchSize) {
		batches = append(batches, NewRouteBatch(chunk))
	}
	sequence = p.appendRouteBatches(batches)
	if sequence > p.startSequence+maxBatchesInFlight {
		_ = p.WaitInstalled(p.ctx, sequence-maxBatchesInFlight) // The caller's own wait reports the error.
	}
	return sequence
}

// appendRouteBatches locks once, so that the links send the batches together.
func (p *Programmer) appendRouteBatches(batches []RouteBatch) (sequence uint64) {
	p.routesMutex.Lock()
	defer p.routesMutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, batch := range batches {
		p.applyBatch(fib.Batch{Routes: batch.GetRoutes(), Annotations: batch.GetAnnotations()})
		batch.setPosition(p.sequence, p.replica.GetStatus().Digest)
		p.journal.append(batch, maxJournalSize)
		p.broadcast(p.newRouteFrame(batch))
	}
	p.trimJournal()
	return p.sequence
}

func (p *Programmer) appendDirectoryBatch(batch fib.Batch) (sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sendDirectoryBatch(batch)
}

// sendDirectoryBatch requires mutex.
func (p *Programmer) sendDirectoryBatch(batch fib.Batch) (sequence uint64) {
	p.applyBatch(batch)
	p.broadcast(frame{frameDirectoryBatch, encodeDirectoryBatch(p.sequence, batch)})
	return p.sequence
}

func (p *Programmer) applyBatch(batch fib.Batch) {
	p.sequence++
	if err := p.replica.Apply(fib.Position{Epoch: p.epoch, Sequence: p.sequence}, batch); err != nil {
		panic(fmt.Sprintf("apply own FIB batch: %v", err))
	}
}

func (p *Programmer) broadcast(batch frame) {
	if p.ctx.Err() != nil {
		return // A link may not have closed yet.
	}
	links := p.links
	if failpoint.IsEnabled("program-half-of-cards") {
		links = links[len(links)/2:]
	}
	for _, link := range links {
		link.enqueue(batch)
	}
}

// WaitInstalled returns when every synchronized card has applied the batch
// sequence. A card that takes slowCardTimeout longer than the first is no
// longer synchronized, until it has caught up. While no card has applied it, the
// call waits for any that can.
func (p *Programmer) WaitInstalled(ctx context.Context, sequence uint64) error {
	if p.isWithholding() {
		return nil
	}
	defer context.AfterFunc(ctx, p.wakeWaiters)()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isBehind := func(link *link) bool { return link.Synchronized && link.Sequence < sequence }
	isDone := func(link *link) bool { return link.Sequence >= sequence }
	isPending := func(link *link) bool { return isBehind(link) || link.canBeProgrammed() && !p.hasLink(isDone) }
	if err := p.waitForLinks(ctx, isPending, isDone); err != nil {
		return err
	}
	for _, link := range p.links {
		if isBehind(link) {
			p.logger.Warn("card is behind", "card", link.member, "sequence", link.Sequence, "expected", sequence)
			link.beginCatchUp()
		}
	}
	p.awaitedSequence.Store(max(p.awaitedSequence.Load(), sequence))
	p.updateInstalledSequence()
	return nil
}

// WaitForCard returns when card has applied every batch for which WaitInstalled
// has returned. A neighbor may be sent only what its own card has recorded.
func (p *Programmer) WaitForCard(ctx context.Context, card fabric.Member) error {
	own, sequence := p.links[card-fabric.ProcessorCount], p.awaitedSequence.Load()
	if own.sharedSequence.Load() >= sequence {
		return nil // Every write to a neighbor comes here, and must not wait for the mutex behind a batch.
	}
	defer context.AfterFunc(ctx, p.wakeWaiters)()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.waitForLinks(ctx, func(*link) bool { return own.Sequence < sequence }, func(*link) bool { return false })
}

// updateInstalledSequence requires mutex.
func (p *Programmer) updateInstalledSequence() {
	sequence, hasCard := p.sequence, false
	for _, link := range p.links {
		if link.Synchronized {
			sequence, hasCard = min(sequence, link.Sequence), true
		}
	}
	if hasCard && sequence > p.installedSequence {
		p.installedSequence = sequence
		p.advanced.Notify()
	}
}

// isWithholding is true while a failpoint breaks the router by delaying its first batches.
func (p *Programmer) isWithholding() bool {
	return failpoint.IsEnabled("withhold-fib-batches") && p.epoch.Counter > 1 && time.Since(p.startTime) < 8*time.Second
}

// waitForLinks waits until no link is pending, but at most slowCardTimeout
// after the first one is done. The caller holds mutex.
func (p *Programmer) waitForLinks(ctx context.Context, isPending, isDone func(*link) bool) error {
	var timeout context.Context
	for p.hasLink(isPending) && ctx.Err() == nil && p.ctx.Err() == nil {
		if timeout == nil && p.hasLink(isDone) {
			var cancel context.CancelFunc
			timeout, cancel = wait.WithRunningTimeout(context.Background(), slowCardTimeout)
			defer cancel()
			defer context.AfterFunc(timeout, p.wakeWaiters)()
		}
		if timeout != nil && timeout.Err() != nil {
			break
		}
		p.progress.Wait()
	}
	return cmp.Or(ctx.Err(), p.ctx.Err())
}

func (p *Programmer) hasLink(matches func(*link) bool) bool {
	return slices.ContainsFunc(p.links, matches)
}

func (p *Programmer) wakeWaiters() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.progress.Broadcast()
}
