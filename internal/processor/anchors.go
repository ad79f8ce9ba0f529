package processor

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
)

// anchors assigns each loopback neighbor to the card that owns its connections (journal/anchors.md).
//
// Invariant: a neighbor that may have a connection keeps its anchor until that card is lost. The loss ends the
// connection as a local reset, which retains the routes. The directory holds the result, so a takeover moves nothing.
type anchors struct {
	active *active

	mutex sync.Mutex
	// cards is indexed by slot.
	cards []anchorCard
}

// anchorCard describes a card since its latest loss.
type anchorCard struct {
	lossCount uint64
	// ctx ends with the next loss.
	ctx    context.Context
	cancel context.CancelFunc
}

// anchoredNeighbor is the input of assignAnchors for one neighbor.
type anchoredNeighbor struct {
	address netip.Addr
	// isIdle is set while its link forbids a connection.
	isIdle bool
}

// update moves the neighbors of the cards that have been lost, and gives the new ones an anchor.
func (s *anchors) update() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	a := s.active
	previous, addresses := a.programmer.GetAnchors(), a.topology.Load().listLoopbackNeighbors()
	if len(previous) == 0 && len(addresses) == 0 {
		return
	}
	cards := a.programmer.GetCards()
	s.cards = append(s.cards, make([]anchorCard, len(cards)-len(s.cards))...)
	isUsable := make([]bool, len(cards))
	for slot, card := range cards {
		known := &s.cards[slot]
		isUsable[slot] = !card.Lost && (card.LossCount == known.lossCount || known.ctx == nil)
		if known.ctx != nil && card.LossCount > known.lossCount {
			defer known.cancel() // The sessions must find their new anchors.
			known.ctx = nil
		}
		if known.ctx == nil {
			known.lossCount = card.LossCount
			known.ctx, known.cancel = context.WithCancel(context.Background())
		}
	}
	neighbors := make([]anchoredNeighbor, len(addresses))
	for index, address := range addresses {
		neighbors[index] = anchoredNeighbor{address, a.igp.isLinkDown(address)}
	}
	next := assignAnchors(previous, neighbors, isUsable)
	if maps.Equal(next, previous) {
		return
	}
	a.programmer.SetAnchors(next)
	for _, neighbor := range neighbors {
		if slot, wasAssigned := previous[neighbor.address]; wasAssigned && slot != next[neighbor.address] && !neighbor.isIdle {
			a.logger.Info("loopback session moved to another card", "neighbor", neighbor.address, "card", next[neighbor.address])
		}
	}
}

// assignAnchors gives a neighbor without a usable anchor the usable card with the fewest. It also moves
// idle neighbors to even the cards out, since those join a starting router one by one.
func assignAnchors(previous fib.Anchors, neighbors []anchoredNeighbor, isUsable []bool) fib.Anchors {
	hasUsableCard := slices.Contains(isUsable, true)
	isCandidate := func(slot int) bool { return slot < len(isUsable) && (isUsable[slot] || !hasUsableCard) }
	next, counts := fib.Anchors{}, make([]int, len(isUsable))
	for _, neighbor := range neighbors {
		if slot, isAssigned := previous[neighbor.address]; isAssigned && isCandidate(slot) {
			next[neighbor.address] = slot
			counts[slot]++
		}
	}
	findLeastUsed := func() int {
		least := max(slices.Index(isUsable, true), 0)
		for slot := range counts {
			if isCandidate(slot) && counts[slot] < counts[least] {
				least = slot
			}
		}
		return least
	}
	for _, neighbor := range neighbors {
		if _, isAssigned := next[neighbor.address]; !isAssigned {
			next[neighbor.address] = findLeastUsed()
			counts[next[neighbor.address]]++
		}
	}
	for _, neighbor := range neighbors {
		if slot, least := next[neighbor.address], findLeastUsed(); neighbor.isIdle && counts[slot] > counts[least]+1 {
			next[neighbor.address] = least
			counts[slot]--
			counts[least]++
		}
	}
	return next
}

// find returns the anchor of address, and a context that ends when that card is lost.
func (s *anchors) find(address netip.Addr) (slot int, untilLoss context.Context, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slot, isFound = s.active.programmer.GetAnchors()[address]
	if !isFound || slot >= len(s.cards) {
		return 0, context.Background(), false
	}
	return slot, s.cards[slot].ctx, true
}

// getCard returns the card that owns the neighbor's next connection. untilMove ends if an anchor is lost.
func (n *neighbor) getCard() (card fabric.Member, untilMove context.Context) {
	n.mutex.Lock()
	slot, isLoopback := n.link.card, n.link.isLoopback
	n.mutex.Unlock()
	if !isLoopback {
		return fabric.CardMember(slot), context.Background()
	}
	a := n.active
	slot, untilMove, isFound := a.igp.anchors.find(n.address)
	if !isFound { // A new session starts just before the update of the links.
		a.igp.anchors.update()
		slot, untilMove, _ = a.igp.anchors.find(n.address)
	}
	return fabric.CardMember(slot), untilMove
}

// closeAfterMove ends a relay of a loopback neighbor once its card is not the anchor.
func (n *neighbor) closeAfterMove(relay *cardlink.RelayConn) {
	switch card, untilMove := n.getCard(); {
	case untilMove.Done() == nil:
	case card == relay.GetCard():
		relay.CloseAfter(untilMove)
	default:
		_ = relay.Close() // Read reports the end.
	}
}

// waitForAnchor precedes the handshake of a new connection. An earlier assignment that the anchor has yet to apply would reset it.
func (n *neighbor) waitForAnchor(ctx context.Context) {
	if card, untilMove := n.getCard(); untilMove.Done() != nil {
		ctx, cancel := joinContexts(ctx, untilMove)
		defer cancel()
		n.active.programmer.WaitForAnchors(ctx, card)
	}
}

// joinContexts returns a context that ends with either argument.
func joinContexts(first, second context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(first)
	stop := context.AfterFunc(second, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
