package cardlink

import (
	"cmp"
	"net"
	"slices"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
)

// offer is a card's FIB, which can be read on connection.
type offer struct {
	connection net.Conn
	summary
}

// ReadBack returns the FIB of the card that got furthest in the previous
// epochs, and makes it the start of this epoch's stream on all cards. The
// snapshot has its RouteCounts, and is empty if no card has kept a FIB.
func (p *Programmer) ReadBack() (fib.Snapshot, error) {
	var snapshot fib.Snapshot
	for _, offer := range p.collectOffers() {
		read, err := readSnapshot(offer.connection)
		if err == nil {
			snapshot = read
			break
		}
		p.logger.Warn("cannot read the FIB of a card", "error", err)
		offer.connection.Close()
	}
	if err := p.ctx.Err(); err != nil {
		return fib.Snapshot{}, err
	}

	// The caller loads the snapshot into its RIB while the replica is built.
	start := snapshot
	start.Position = fib.Position{Epoch: p.epoch}
	p.mutex.Lock()
	go func() {
		defer p.mutex.Unlock()
		_ = p.replica.Restore(start) // readSnapshot has validated the routes.
		close(p.ready)
	}()
	return snapshot, nil
}

// collectOffers waits for the cards' summaries and returns their FIBs, best first.
func (p *Programmer) collectOffers() []offer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hasOffer := func(link *link) bool { return link.offer != nil }
	if p.waitForLinks(p.ctx, func(link *link) bool { return !hasOffer(link) && !link.Lost }, hasOffer) != nil {
		return nil
	}

	var offers []offer
	for _, link := range p.links {
		if hasOffer(link) {
			offers = append(offers, *link.offer)
		}
	}
	// A card that was cut off in a quiet network has the same position as the
	// others, but earlier deadlines, and may already have expired routes.
	slices.SortFunc(offers, func(a, b offer) int {
		return cmp.Or(b.Status.Position.Compare(a.Status.Position),
			slices.Compare(b.Status.RouteCounts[:], a.Status.RouteCounts[:]),
			b.NextDeadline.Compare(a.NextDeadline.Time))
	})
	return offers
}

func readSnapshot(connection net.Conn) (fib.Snapshot, error) {
	if err := fabric.WriteFrame(connection, frameReadSnapshot, nil); err != nil {
		return fib.Snapshot{}, err
	}
	snapshot, err := fib.ReadSnapshot(connection)
	if err != nil {
		return fib.Snapshot{}, err
	}
	err = snapshot.CountRoutes()
	return snapshot, err
}
