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
	// A card replies that it is programmed for confirmationLifetime after its slow path has
	// said so. It counts as programmed after minProgrammedCount such replies in a row, which
	// take longer, so a slow path that lacks CPU time vouches for no processor.
	confirmationLifetime = 400 * time.Millisecond
	minProgrammedCount   = 8
)

// FabricStatus is what a card has learned from the replies of the other cards.
type FabricStatus struct {
	// Cut holds the cards that do not answer.
	Cut fabric.MemberSet
	// Answering holds the cards of ProbeSettings.Silent that have answered since.
	Answering fabric.MemberSet
	// Programmed holds the polled cards that keep confirming that they follow a processor.
	Programmed fabric.MemberSet
	// Ahead holds the cards of Programmed whose FIB has a later sequence than this card's.
	Ahead fabric.MemberSet
}

// ProbeSettings are the slow path's input to the probes.
type ProbeSettings struct {
	// IsProgrammed tells whether this card follows a processor's FIB stream.
	IsProgrammed bool
	// Sequence is that of the last batch in this card's FIB.
	Sequence uint64
	// Silent holds the cards whose heartbeats have stopped, and Polled further ones to
	// probe even if no packet goes to them.
	Silent, Polled fabric.MemberSet
}

// fabricMonitor checks the paths on which a card sends packets to others. Heartbeats
// use TCP and the slow path, so they prove nothing about these, either way.
//
// A card replies periodically to each card from which packets arrive, so a path that is
// overloaded still counts as working. A sender that gets no reply also sends probes, each
// of which is answered at once. A path without traffic costs nothing.
type fabricMonitor struct {
	// These hold the ProbeSettings. programmedUntil is a monotonic.Time.
	silent, polled  atomic.Uint64
	programmedUntil atomic.Int64
	sequence        atomic.Uint32
	// These hold the FabricStatus of the latest round.
	cut, answering, programmed, ahead atomic.Uint64

	// The fields below belong to the fast path.
	roundTime  monotonic.Time
	roundCount int
	wasProbed  bool
}

// fabricPath is the state of the path to one card.
type fabricPath struct {
	// sentCount counts the packets since the latest reply.
	sentCount uint64
	// unansweredCount counts the rounds since the first packet or probe after that reply.
	unansweredCount int
	programmedCount int
	// sequence is that of the latest reply.
	sequence uint32
	// hasAnswered is set by a reply, and cleared in each round in which the card is not silent.
	hasAnswered, wasSilent bool
	isReplyDue             bool
}

// ConfigureProbes must also be called whenever RunProbes asks for it.
func (p *Plane) ConfigureProbes(settings ProbeSettings) {
	var programmedUntil monotonic.Time
	if settings.IsProgrammed {
		programmedUntil = monotonic.Now().Add(confirmationLifetime)
	}
	p.monitor.sequence.Store(uint32(settings.Sequence))
	p.monitor.programmedUntil.Store(int64(programmedUntil))
	p.monitor.silent.Store(uint64(settings.Silent))
	p.monitor.polled.Store(uint64(settings.Silent | settings.Polled))
}

// GetFabricStatus returns the result of the latest round of probes.
func (p *Plane) GetFabricStatus() FabricStatus {
	m := &p.monitor
	return FabricStatus{fabric.MemberSet(m.cut.Load()), fabric.MemberSet(m.answering.Load()), fabric.MemberSet(m.programmed.Load()), fabric.MemberSet(m.ahead.Load())}
}

// RunProbes sends the probes that are due, in the thread that calls Forward. It returns
// the time of the next call, and whether GetFabricStatus and ConfigureProbes are due.
func (p *Plane) RunProbes(now monotonic.Time) (next monotonic.Time, needsSlowPath bool) {
	m := &p.monitor
	if now.Sub(m.roundTime) < minRoundInterval {
		return m.roundTime.Add(maxRoundInterval), false
	}
	m.roundTime, m.roundCount = now, m.roundCount+1
	var status FabricStatus
	if isOpen := p.table.Acquire().inputs != nil; isOpen {
		for slot := range p.forwarder.paths {
			if slot != p.options.Slot {
				p.forwarder.advancePath(slot, &status)
			}
		}
		p.forwarder.flush()
	}
	p.table.Release()
	needsSlowPath, m.wasProbed = m.wasProbed || status != p.GetFabricStatus(), false
	m.cut.Store(uint64(status.Cut))
	m.answering.Store(uint64(status.Answering))
	m.programmed.Store(uint64(status.Programmed))
	m.ahead.Store(uint64(status.Ahead))
	return now.Add(maxRoundInterval), needsSlowPath
}

// advancePath runs one round for the card in slot, and adds it to the sets of status.
func (f *forwarder) advancePath(slot int, status *FabricStatus) {
	m, path, card := &f.plane.monitor, &f.paths[slot], fabric.CardMember(slot)
	isSilent, isPolled := fabric.MemberSet(m.silent.Load()).Contains(card), fabric.MemberSet(m.polled.Load()).Contains(card)
	isOverdue := path.unansweredCount > replyRoundCount
	if path.unansweredCount == maxUnansweredCount {
		status.Cut = status.Cut.With(card)
		f.plane.dropCounts[dropFabricUnanswered].Add(path.sentCount)
		path.sentCount = 0
	}
	if path.hasAnswered, path.wasSilent = path.hasAnswered && isSilent && path.wasSilent && !isOverdue, isSilent; path.hasAnswered {
		status.Answering = status.Answering.With(card)
	}
	if !isPolled || isOverdue {
		path.programmedCount = 0
	} else if path.programmedCount >= minProgrammedCount {
		status.Programmed = status.Programmed.With(card)
		if int32(path.sequence-m.sequence.Load()) > 0 {
			status.Ahead = status.Ahead.With(card)
		}
	}
	if path.sentCount > 0 || path.unansweredCount > 0 || isPolled {
		path.unansweredCount = min(path.unansweredCount+1, maxUnansweredCount)
	}
	if isOverdue || isPolled {
		f.sendProbe(kindProbe, slot)
	}
	if path.isReplyDue && m.roundCount%replyRoundCount == 0 {
		f.sendReply(slot)
	}
}

func (f *forwarder) sendProbe(kind headerKind, slot int) {
	var encoded [headerSize]byte
	header{kind: kind, sender: uint8(f.plane.options.Slot)}.withSequence(f.plane.monitor.sequence.Load()).encode(&encoded, f.plane.authenticator)
	f.sendToCard(encoded[:], slot)
}

func (f *forwarder) sendReply(slot int) {
	if f.paths[slot].isReplyDue = false; int64(monotonic.Now()) < f.plane.monitor.programmedUntil.Load() {
		f.sendProbe(kindProgrammedReply, slot)
	} else {
		f.sendProbe(kindReply, slot)
	}
}

// receiveProbe handles a probe or a reply.
func (f *forwarder) receiveProbe(received header) {
	if received.kind == kindProbe {
		f.plane.monitor.wasProbed = true
		f.sendReply(int(received.sender))
		return
	}
	path := &f.paths[received.sender]
	path.sentCount, path.unansweredCount, path.hasAnswered, path.sequence = 0, 0, true, received.getSequence()
	if path.programmedCount++; received.kind != kindProgrammedReply {
		path.programmedCount = 0
	}
}
