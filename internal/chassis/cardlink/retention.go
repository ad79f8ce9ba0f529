package cardlink

import (
	"bytes"
	"math"

	"nsfr/internal/chassis/fabric"
)

// MaxRetainedInput is the most input that a card keeps for one connection.
const MaxRetainedInput = 16 << 20

// Retention tells a card what the standby has not acknowledged. The zero value
// retains nothing.
type Retention struct {
	// KeepsJournal retains the route batches after Sequence.
	KeepsJournal bool   `json:",omitempty"`
	Sequence     uint64 `json:",omitempty"`
	// InputOffsets has the first byte to retain for each connection, even after its end.
	InputOffsets map[ConnectionID]uint64 `json:",omitempty"`
	// Unprotected lists those of InputOffsets that no successor will continue.
	Unprotected []ConnectionID `json:",omitempty"`
}

// Retained is a card's answer to a Retention.
type Retained struct {
	// With HasJournal, the card holds every route batch after JournalStart.
	HasJournal   bool          `json:",omitempty"`
	JournalStart uint64        `json:",omitempty"`
	Connections  []RelayStatus `json:",omitempty"`
}

// Retain sends retention to card, now and after each reconnection, without
// waiting. The answer appears in CardState. Unless isPoll is set, a repetition is
// not sent. The first call of an epoch resets the card's BGP connections that have
// not been continued, so it is sent only once the card has answered every ContinueRelay.
func (p *Programmer) Retain(card fabric.Member, retention Retention, isPoll bool) {
	payload := encodeJSON(retention)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	link := p.links[card-fabric.ProcessorCount]
	if isPoll && link.Synchronized || !bytes.Equal(payload, link.retention) {
		link.retention = payload
		link.sendRetention()
	}
	link.keepsJournal, link.journalSequence = retention.KeepsJournal, retention.Sequence
	p.trimJournal()
}

// ReadJournal returns the route batches after the sequence after that the cards
// have installed, and the sequence that they reach. It reports false if some are
// no longer in the journal.
func (p *Programmer) ReadJournal(after uint64) (batches []RouteBatch, through uint64, isComplete bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	after = max(after, p.startSequence)
	through = max(after, p.installedSequence)
	batches, isComplete = p.journal.listBetween(after, through)
	return batches, through, isComplete
}

// FitsCardJournal reports whether a card's journal has room for every route batch so far
// after the sequence after. Unlike a card's Retained, the result is never outdated. It
// leaves a reserve for the batches between the call and a crash.
func (p *Programmer) FitsCardJournal(after uint64) bool { return p.GetCardJournalUse(after) <= 0.75 }

// GetCardJournalUse returns the fraction of a card's journal that the route batches after the sequence after take.
// It is infinite if some are gone.
func (p *Programmer) GetCardJournalUse(after uint64) float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	batches, isComplete := p.journal.listBetween(max(after, p.startSequence), p.sequence)
	if !isComplete {
		return math.Inf(1)
	}
	size := 0
	for _, batch := range batches {
		size += len(batch)
	}
	return float64(size) / maxCardJournalSize
}

// PauseRoutes makes Program block until resume is called.
func (p *Programmer) PauseRoutes() (resume func()) {
	p.routesMutex.Lock()
	return p.routesMutex.Unlock
}

// trimJournal keeps what the standby and the cards in service lack, and
// otherwise enough for a card that returns soon. The caller holds mutex.
func (p *Programmer) trimJournal() {
	const keptSize = 2 << 20
	sequence := p.sequence
	for _, link := range p.links {
		if link.keepsJournal {
			sequence = min(sequence, link.journalSequence)
		}
		if !link.Lost {
			sequence = min(sequence, link.Sequence)
		}
	}
	p.journal.trim(sequence, keptSize)
}
