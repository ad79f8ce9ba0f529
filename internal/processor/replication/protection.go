package replication

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
)

// The cards learn what the standby has acknowledged every retentionInterval. While a
// session waits for their answer to be protected, the interval grows from pollInterval.
const retentionInterval, pollInterval = 400 * time.Millisecond, 50 * time.Millisecond

const loadingReason = "the standby is loading its routes"

// RunRetention tells the cards what to retain until the epoch ends. Call it once
// the sessions of the previous epoch have been continued.
func (s *Sender) RunRetention() {
	for changeTime := time.Now(); ; {
		var next <-chan time.Time
		if interval := s.retain(); interval > 0 {
			next = time.After(min(max(interval, time.Since(changeTime)/4), retentionInterval))
		}
		select {
		case <-next:
		case <-s.retentionChanged:
			changeTime = time.Now()
		case <-s.ctx.Done():
			return
		}
	}
}

// retain sends each card its Retention, and returns the time until the next
// one, or 0 if there is no standby.
func (s *Sender) retain() (interval time.Duration) {
	s.retentionMutex.Lock()
	defer s.retentionMutex.Unlock()
	cards := s.programmer.GetCards()
	retentions, needsPoll := make([]cardlink.Retention, len(cards)), make([]bool, len(cards))

	s.mutex.Lock()
	for slot := range retentions {
		retentions[slot] = cardlink.Retention{KeepsJournal: s.hasStandby, Sequence: s.mirrored.Sequence, InputOffsets: map[cardlink.ConnectionID]uint64{}}
	}
	if s.hasStandby {
		interval = retentionInterval
	}
	statuses := indexStatuses(cards)
	s.minWatermark = s.mirrored.Sequence
	for id, session := range s.sessions {
		offset, slot := session.getRetainedOffset(), session.Card-fabric.ProcessorCount
		if offset == 0 {
			continue
		}
		retentions[slot].InputOffsets[id] = offset
		if session.state != stateAbsent && s.explainRetention(session, statuses) != "" {
			if needsPoll[slot] = true; s.isConnected && session.state == stateHeld {
				interval = pollInterval
			}
		}
		if session.state == stateAbsent || !s.mayContinue(session) {
			retentions[slot].Unprotected = append(retentions[slot].Unprotected, id)
			continue
		}
		// A missing report counts as 0.
		_, watermark, _ := decodeWatermarks(statuses[id].Watermark, session.Negotiated.Families)
		needsPoll[slot] = needsPoll[slot] || watermark < s.lastRouteSequence
		s.minWatermark = min(s.minWatermark, watermark)
	}
	s.mutex.Unlock()

	for slot, retention := range retentions {
		slices.Sort(retention.Unprotected) // A repetition is not sent.
		s.programmer.Retain(fabric.CardMember(slot), retention, needsPoll[slot])
	}
	return interval
}

func indexStatuses(cards []cardlink.CardState) map[cardlink.ConnectionID]cardlink.RelayStatus {
	statuses := map[cardlink.ConnectionID]cardlink.RelayStatus{}
	for _, card := range cards {
		for _, status := range card.Retained.Connections {
			statuses[status.ID] = status
		}
	}
	return statuses
}

// Protection describes what a takeover would do now.
type Protection struct {
	// Reasons has an element for each established session: why the standby
	// would not continue it or, without nonstop routing, lacks its paths, or "". It also has one for each absent neighbor whose
	// retained paths the standby lacks.
	Reasons map[netip.Addr]string
	// UpdateLag counts the UPDATEs of held sessions that the standby has not applied.
	UpdateLag uint64
}

// GetProtection examines every established session.
func (s *Sender) GetProtection() Protection {
	cards := s.programmer.GetCards()
	statuses, protection := indexStatuses(cards), Protection{Reasons: map[netip.Addr]string{}}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	common := s.explainMirror(cards)
	for _, session := range s.sessions {
		if session.Phase == PhaseClosed && session.state == stateHeld && common == "" {
			continue
		}
		protection.Reasons[session.Neighbor] = cmp.Or(common, session.explainCopy(), s.explainRetention(session, statuses))
		if session.state != stateAbsent {
			protection.UpdateLag += session.Input.UpdateCount - session.acknowledged.UpdateCount
		}
	}
	return protection
}

// The following functions return "" or a reason, and require the sender's mutex.

func (s *Sender) explainMirror(cards []cardlink.CardState) string {
	lacksJournal := func(card cardlink.CardState) bool {
		return card.Synchronized && (!card.Retained.HasJournal || card.Retained.JournalStart > s.mirrored.Sequence)
	}
	switch {
	case !s.isConnected:
		return "no standby is connected"
	case !s.hasMirror:
		return "the standby is loading the FIB"
	case slices.ContainsFunc(cards, lacksJournal), !s.programmer.FitsCardJournal(s.mirrored.Sequence):
		return "a card does not retain the FIB changes that the standby lacks"
	default:
		return ""
	}
}

func (r *Session) explainCopy() string {
	switch {
	case r.state == stateHeld && (r.Phase == PhaseSteady || r.Phase == PhaseResending && !r.sender.isNonstop && !r.lacksSweep()):
		return ""
	case r.Phase == PhaseSteady && r.state != stateAbsent || r.Phase == PhaseClosed:
		return loadingReason
	default:
		return cmp.Or(r.dropReason, "its table transfer or graceful restart has not finished")
	}
}

func (s *Sender) mayContinue(session *Session) bool {
	return s.isNonstop && session.Phase == PhaseSteady
}

func (s *Sender) explainRetention(session *Session, statuses map[cardlink.ConnectionID]cardlink.RelayStatus) string {
	status, isReported := statuses[session.ID]
	_, watermark, err := decodeWatermarks(status.Watermark, session.Negotiated.Families)
	switch {
	case session.Phase == PhaseClosed:
		return ""
	case !isReported || status.InputStart > session.acknowledged.Offset:
		return "its card does not retain the input that the standby lacks"
	case s.mayContinue(session) && (err != nil || watermark < s.mirrored.JournalStart):
		return "the neighbor has not read the changes from before the standby started"
	default:
		return ""
	}
}
