package dataplane

import (
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/monotonic"
)

const (
	// A round of probes is due from minRoundInterval on, so that it can share a wakeup
	// of the loop, and at maxRoundInterval at the latest.
	minRoundInterval = 100 * time.Millisecond
	maxRoundInterval = 150 * time.Millisecond
	// replyRoundCount is the number of rounds between the replies to a stream of packets.
	replyRoundCount = 2
	// After maxUnansweredCount rounds a path is cut. They are counted, not timed, so a
	// card that was itself descheduled declares nothing.
	maxUnansweredCount = 6
)

// FabricStatus is what the probes of a card have shown about the other cards.
type FabricStatus struct {
	// Cut holds the cards that do not answer.
	Cut fabric.MemberSet
	// Programmed holds the cards whose latest reply said that they follow a processor.
	// It is empty unless the plane probes all cards.
	Programmed fabric.MemberSet
}

// fabricMonitor checks the paths on which a card sends packets to others. Heartbeats
// use TCP, and prove nothing about these.
//
// A card replies periodically to each card from which packets arrive, so a path that is
// overloaded still counts as working. A sender that gets no reply also sends probes, each
// of which is answered at once. A path without traffic costs nothing.
type fabricMonitor struct {
	isProgrammed, probesAllCards atomic.Bool
	// cut and programmed are the FabricStatus of the latest round.
	cut, programmed atomic.Uint64

	// The fields below belong to the fast path.
	roundTime  monotonic.Time
	roundCount int
}

type fabricPath struct {
	// sentCount counts the packets since the latest reply.
	sentCount uint64
	// unansweredCount counts the rounds since the first packet or probe after that reply.
	unansweredCount int
	isProgrammed    bool
	isReplyDue      bool
}

// ConfigureProbes says whether this card follows a processor, which its replies tell the
// others, and whether it also probes the cards to which it sends no packets.
func (p *Plane) ConfigureProbes(isProgrammed, probesAllCards bool) {
	p.monitor.isProgrammed.Store(isProgrammed)
	p.monitor.probesAllCards.Store(probesAllCards)
}

// GetFabricStatus returns the result of the latest round of probes.
func (p *Plane) GetFabricStatus() FabricStatus {
	return FabricStatus{fabric.MemberSet(p.monitor.cut.Load()), fabric.MemberSet(p.monitor.programmed.Load())}
}

// RunProbes sends the probes that are due, and returns the time of the next call and
// whether the FabricStatus has changed. It runs in the thread that calls Forward.
func (p *Plane) RunProbes(now monotonic.Time) (next monotonic.Time, hasChanged bool) {
	m := &p.monitor
	if now.Sub(m.roundTime) < minRoundInterval {
		return m.roundTime.Add(maxRoundInterval), false
	}
	m.roundTime, m.roundCount = now, m.roundCount+1
	var status FabricStatus
	if isOpen := p.table.Acquire().inputs != nil; isOpen {
		status = p.runProbeRound()
	}
	p.table.Release()
	hasChanged = status != p.GetFabricStatus()
	m.cut.Store(uint64(status.Cut))
	m.programmed.Store(uint64(status.Programmed))
	return now.Add(maxRoundInterval), hasChanged
}

func (p *Plane) runProbeRound() (status FabricStatus) {
	m := &p.monitor
	probesAllCards := m.probesAllCards.Load()
	for slot := range p.forwarder.paths {
		path := &p.forwarder.paths[slot]
		if path.unansweredCount == maxUnansweredCount {
			status.Cut = status.Cut.With(fabric.CardMember(slot))
			p.dropCounts[dropFabricUnanswered].Add(path.sentCount)
			path.sentCount, path.isProgrammed = 0, false
		}
		if path.isProgrammed = path.isProgrammed && probesAllCards; path.isProgrammed {
			status.Programmed = status.Programmed.With(fabric.CardMember(slot))
		}
		isReplyRound := m.roundCount%replyRoundCount == 0
		isPolled := probesAllCards && isReplyRound && slot != p.options.Slot
		if path.sentCount > 0 || path.unansweredCount > 0 || isPolled {
			path.unansweredCount = min(path.unansweredCount+1, maxUnansweredCount)
		}
		if path.unansweredCount > replyRoundCount+1 || isPolled {
			p.forwarder.sendProbe(kindProbe, slot)
		}
		if path.isReplyDue && isReplyRound {
			p.forwarder.sendReply(slot)
		}
	}
	p.forwarder.flush()
	return status
}

func (f *forwarder) sendProbe(kind headerKind, slot int) {
	var encoded [headerSize]byte
	header{kind: kind, sender: uint8(f.plane.options.Slot)}.encode(&encoded, f.plane.authenticator)
	f.sendToCard(encoded[:], slot)
}

func (f *forwarder) sendReply(slot int) {
	if f.paths[slot].isReplyDue = false; f.plane.monitor.isProgrammed.Load() {
		f.sendProbe(kindProgrammedReply, slot)
	} else {
		f.sendProbe(kindReply, slot)
	}
}

// receiveProbe handles a probe or a reply.
func (f *forwarder) receiveProbe(received header) {
	if path := &f.paths[received.sender]; received.kind == kindProbe {
		f.sendReply(int(received.sender))
	} else {
		path.sentCount, path.unansweredCount, path.isProgrammed = 0, 0, received.kind == kindProgrammedReply
	}
}
