package cardlink

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/wait"
)

// furthestCardTimeout is how long a read-back waits for more data from the cards that got furthest.
const furthestCardTimeout = 3 * slowCardTimeout

var errReadFailed = errors.New("cannot read the FIB")

// source is a card's FIB, which can be read on connection.
type source struct {
	link       *link
	connection net.Conn
	summary
}

// Mirror is a standby's copy of the FIB stream.
type Mirror struct {
	// Replica holds the routes at Position.
	Replica  *fib.Replica
	Position fib.Position
}

// Tail is what a Mirror lacks of the FIB of the card that got furthest.
type Tail struct {
	// Snapshot has no Routes.
	Snapshot fib.Snapshot
	Batches  []RouteBatch
	// FencedCards are known to be at most at Snapshot.Position.
	FencedCards fabric.MemberSet
}

// ReadTail is ReadBack for a successor that holds most of the FIB, and takes
// over mirror.Replica. After an error, mirror is unusable and ReadBack is required.
func (p *Programmer) ReadTail(mirror Mirror) (Tail, error) {
	for retryDeadline := time.Now().Add(slowCardTimeout); ; {
		tail, err := p.readFurthestTail(mirror)
		if !errors.Is(err, errReadFailed) || time.Now().After(retryDeadline) {
			return tail, err
		}
	}
}

// readFurthestTail leaves mirror unchanged if its error is errReadFailed.
func (p *Programmer) readFurthestTail(mirror Mirror) (Tail, error) {
	var tail Tail
	var errs []error
	sources := p.collectSources()
	// furthest is the position of a card that has followed the stream. No earlier one may be read.
	var furthest *fib.Position
	for _, source := range sources {
		position := source.Status.Position
		if furthest != nil && position != *furthest {
			break
		}
		if position.Epoch != mirror.Position.Epoch || position.Sequence < mirror.Position.Sequence {
			return tail, fmt.Errorf("the cards are at %v, and the standby at %v", position, mirror.Position)
		}
		if !source.HasJournal || source.JournalStart > mirror.Position.Sequence {
			errs = append(errs, fmt.Errorf("%s has not retained the batches after %v", source.link.member, mirror.Position))
			furthest = &position
			continue
		}
		err := readTail(source.connection, mirror.Position.Sequence, &tail)
		if err == nil && tail.getDigest(mirror) != source.Status.Digest {
			// The card has removed expired routes by itself. If no other is as far, it joins like a late card.
			errs = append(errs, fmt.Errorf("the FIB of %s differs from the stream", source.link.member))
			continue
		}
		if err == nil {
			tail.FencedCards = listCardsUpTo(sources, position)
			return tail, p.adoptMirror(mirror, tail, source.Status.Digest)
		}
		p.abandonSource(source, err)
		errs, furthest = append(errs, fmt.Errorf("%w of %s: %w", errReadFailed, source.link.member, err)), &position
	}
	return tail, cmp.Or(errors.Join(errs...), errors.New("no card has a FIB"))
}

func listCardsUpTo(sources []source, position fib.Position) (cards fabric.MemberSet) {
	for _, source := range sources {
		if source.Status.Position.Compare(position) <= 0 {
			cards = cards.With(source.link.member)
		}
	}
	return cards
}

// getDigest returns the digest that mirror has after the batches.
func (t *Tail) getDigest(mirror Mirror) uint64 {
	if len(t.Batches) == 0 {
		return mirror.Replica.GetStatus().Digest
	}
	return t.Batches[len(t.Batches)-1].GetDigest()
}

func readTail(connection net.Conn, after uint64, tail *Tail) (err error) {
	timer := wait.WatchConnection(connection, slowCardTimeout)
	defer func() {
		if !timer.Stop() {
			err = cmp.Or(err, os.ErrDeadlineExceeded)
		}
	}()
	if err := fabric.WriteJSONFrame(connection, frameReadJournal, after); err != nil {
		return err
	}
	reader := bufio.NewReader(connection) // The card sends nothing after its answer.
	for tail.Batches = nil; ; {
		frameType, payload, err := fabric.ReadFrame(reader, nil)
		if err != nil {
			return err
		}
		if frameType == frameJournalEnd {
			tail.Snapshot, err = fib.ReadSnapshot(reader)
			return cmp.Or(err, tail.Snapshot.CountRoutes())
		}
		batch, err := ParseRouteBatch(payload)
		if err != nil {
			return err
		}
		timer.Reset(slowCardTimeout)
		tail.Batches = append(tail.Batches, batch)
	}
}

func (p *Programmer) adoptMirror(mirror Mirror, tail Tail, expectedDigest uint64) error {
	recent := newJournal(fib.Status{Position: mirror.Position, Digest: mirror.Replica.GetStatus().Digest})
	for _, batch := range tail.Batches {
		if err := batch.ApplyTo(mirror.Replica); err != nil {
			return err
		}
		recent.append(batch, maxJournalSize)
	}
	if digest := mirror.Replica.GetStatus().Digest; digest != expectedDigest {
		return fmt.Errorf("the standby's FIB has digest %x, and the cards' %x", digest, expectedDigest)
	}
	if err := mirror.Replica.AdoptRecords(tail.Snapshot); err != nil {
		return err
	}
	mirror.Replica.AdoptExpired(tail.Snapshot)
	sequence := tail.Snapshot.Position.Sequence
	mirror.Replica.Rebase(fib.Position{Epoch: p.epoch, Sequence: sequence}, tail.Snapshot.Directory)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.replica, p.journal, p.sequence, p.startSequence = mirror.Replica, recent, sequence, sequence
	p.inheritedPosition = tail.Snapshot.Position
	close(p.ready)
	return nil
}

// ReadBack returns the FIB of the card that got furthest in the previous
// epochs, and makes it the start of this epoch's stream on all cards. The
// snapshot has its RouteCounts, and is empty if no card has kept a FIB.
func (p *Programmer) ReadBack() (fib.Snapshot, error) {
	snapshot, err := p.readBestSnapshot()
	if err == nil {
		err = p.replica.AdoptRecords(snapshot)
	}
	if err != nil {
		return snapshot, err
	}

	// The sessions connect while the replica is built.
	start := snapshot
	start.Position.Epoch = p.epoch
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.replica.RestoreInBackground(start)
	p.journal, p.sequence, p.startSequence = newJournal(p.replica.GetStatus()), start.Position.Sequence, start.Position.Sequence
	close(p.ready)
	return snapshot, nil
}

// HasExpiry reports whether a deadline has passed that no processor has
// swept. It waits only for the summaries of the cards.
func (p *Programmer) HasExpiry() bool {
	sources := p.collectSources()
	return len(sources) > 0 && sources[0].NextDeadline.HasExpired(time.Now())
}

// readBestSnapshot retries for as long as any card may have a FIB, because an
// empty result erases them all.
func (p *Programmer) readBestSnapshot() (fib.Snapshot, error) {
	for retryDeadline := time.Now().Add(slowCardTimeout); ; {
		sources := p.collectSources()
		if len(sources) == 0 {
			return fib.Snapshot{}, p.ctx.Err()
		}
		// A card that was cut off may have expired most of its routes.
		best := sources[0].Status
		sources = slices.DeleteFunc(sources, func(s source) bool { return 2*countRoutes(s.Status) < countRoutes(best) })
		if snapshot, isRead := p.readFirstSnapshot(sources, retryDeadline); isRead {
			return snapshot, nil
		}
		if err := wait.Sleep(p.ctx, redialInterval); err != nil {
			return fib.Snapshot{}, err
		}
	}
}

func countRoutes(status fib.Status) int { return status.RouteCounts[0] + status.RouteCounts[1] }

// readFirstSnapshot starts on a further source whenever one fails, and after
// halving intervals, so that slow cards cost a bounded time. An earlier position would
// take routes away from the cards that are further. It is therefore read only when those have
// stalled for furthestCardTimeout or used half of the grace period, or after retryDeadline if they have failed.
func (p *Programmer) readFirstSnapshot(sources []source, retryDeadline time.Time) (fib.Snapshot, bool) {
	type result struct {
		index    int
		snapshot fib.Snapshot
		err      error
	}
	results, running := make(chan result, len(sources)), map[int]source{}
	isEarlier := func(index int) bool {
		return index < len(sources) && sources[index].Status.Position != sources[0].Status.Position
	}
	// A processor that is slow itself must not start on further cards, since it disconnects all but one.
	timers, stopTimers := context.WithCancel(context.Background())
	defer stopTimers()
	startTimer := func(delay time.Duration) <-chan struct{} {
		timer, stop := wait.WithRunningTimeout(timers, delay)
		context.AfterFunc(timer, stop)
		return timer.Done()
	}
	var progressTime atomic.Pointer[time.Time]
	progressTime.Store(new(time.Now()))
	finalDeadline := time.Now().Add(max(sources[0].GracePeriod/2, furthestCardTimeout))
	for index, delay := 0, slowCardTimeout; index < len(sources) || len(running) > 0; {
		var next <-chan struct{}
		furthestDeadline := wait.GetEarlierDeadline(progressTime.Load().Add(furthestCardTimeout), finalDeadline)
		switch now := time.Now(); {
		case isEarlier(index) && len(running) > 0 && now.Before(furthestDeadline):
			next = startTimer(furthestDeadline.Sub(now))
		case isEarlier(index) && now.Before(retryDeadline):
			return fib.Snapshot{}, false
		case index < len(sources):
			running[index], next = sources[index], startTimer(delay)
			go func(index int) {
				snapshot, err := readSnapshot(sources[index].connection, func() {
					if !isEarlier(index) {
						progressTime.Store(new(time.Now()))
					}
				})
				results <- result{index, snapshot, err}
			}(index)
			index++
		}
		select {
		case <-next:
			delay /= 2
		case finished := <-results:
			delete(running, finished.index)
			if finished.err != nil {
				p.abandonSource(sources[finished.index], finished.err)
				continue
			}
			for _, slower := range running {
				p.abandonSource(slower, errors.New("another card was faster"))
			}
			return finished.snapshot, true
		}
	}
	return fib.Snapshot{}, false
}

// abandonSource makes the card's link start a new connection.
func (p *Programmer) abandonSource(abandoned source, reason error) {
	p.logger.Warn("cannot read the FIB of a card", "card", abandoned.link.member, "error", reason)
	abandoned.link.update(func() {
		if current := abandoned.link.source; current != nil && current.connection == abandoned.connection {
			abandoned.link.source = nil
			abandoned.link.disconnect(reason)
		}
	})
}

// collectSources waits for the cards' summaries and returns their FIBs, best
// first. It returns none only if every card is lost or the epoch has ended.
func (p *Programmer) collectSources() (sources []source) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasSource := func(link *link) bool { return link.source != nil }
	if p.waitForLinks(p.ctx, func(link *link) bool { return !hasSource(link) && !link.Lost }, hasSource) != nil {
		return nil
	}
	for _, link := range p.links {
		if hasSource(link) {
			sources = append(sources, *link.source)
		}
	}
	return sortSources(sources)
}

// sortSources returns a copy of sources, best first.
func sortSources(sources []source) []source {
	// A card that was cut off in a quiet network has the same position as the
	// others, but earlier deadlines, and may already have expired routes. One that
	// was paused has later deadlines, and may still have expired routes.
	return slices.SortedStableFunc(slices.Values(sources), func(a, b source) int {
		return cmp.Or(b.Status.Position.Compare(a.Status.Position),
			cmp.Compare(a.getDetectionDelay(sources), b.getDetectionDelay(sources)),
			slices.Compare(b.Status.RouteCounts[:], a.Status.RouteCounts[:]),
			b.NextDeadline.Compare(a.NextDeadline.Time))
	})
}

// progressReader calls onProgress after each read that returns data.
type progressReader struct {
	connection net.Conn
	onProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	count, err := r.connection.Read(buffer)
	if count > 0 {
		r.onProgress()
	}
	return count, err
}

func readSnapshot(connection net.Conn, onProgress func()) (fib.Snapshot, error) {
	if err := fabric.WriteFrame(connection, frameReadSnapshot, nil); err != nil {
		return fib.Snapshot{}, err
	}
	snapshot, err := fib.ReadSnapshot(progressReader{connection, onProgress})
	if err != nil {
		return fib.Snapshot{}, err
	}
	err = snapshot.CountRoutes()
	return snapshot, err
}
