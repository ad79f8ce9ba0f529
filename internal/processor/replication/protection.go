package replication

import (
	"cmp"
	"math"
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
	cards, exportRevision := s.programmer.GetCards(), s.rib.GetExportRevision()
	retentions, needsPoll := make([]cardlink.Retention, len(cards)), make([]bool, len(cards))

	s.mutex.Lock()
	for slot := range retentions {
		retentions[slot] = cardlink.Retention{KeepsJournal: s.hasStandby, Sequence: s.mirrored.Sequence, InputOffsets: map[cardlink.ConnectionID]uint64{}}
	}
	if s.hasStandby {
		interval = retentionInterval
	}
	statuses := indexStatuses(cards)
	s.minWatermark, s.exportRevision = s.mirrored.Sequence, exportRevision
	for _, l := range s.logs {
		l.addRetention(retentions)
		if !l.head.IsEstablished || l.state == stateAbsent {
			continue
		}
		slot := l.head.Card - fabric.ProcessorCount
		if s.explainRetention(l, statuses) != "" {
			needsPoll[slot] = true
			if s.isConnected && l.state == stateHeld {
				interval = pollInterval
			}
		}
		if l.mayContinue() {
			// A missing report counts as 0.
			_, watermark, err := decodeWatermarks(statuses[l.head.ID], s.programmer.GetEpoch(), l.head.Negotiated.Families)
			l.setBehindJournal(err == nil && watermark.Sequence < s.mirrored.JournalStart)
			needsPoll[slot] = needsPoll[slot] || watermark.Sequence < s.lastRouteSequence || watermark.Revision < s.layout.Revision
			s.minWatermark = min(s.minWatermark, watermark.Sequence)
			if err == nil {
				s.exportRevision = min(s.exportRevision, watermark.Revision)
			}
		}
	}
	s.mutex.Unlock()

	for slot, retention := range retentions {
		slices.Sort(retention.Unprotected) // A repetition is not sent.
		s.programmer.Retain(fabric.CardMember(slot), retention, needsPoll[slot])
	}
	return interval
}

// addRetention adds the log's connections to the retentions of their cards. It requires the sender's mutex.
func (l *Log) addRetention(retentions []cardlink.Retention) {
	pending := l.termination
	if pending.ID != 0 {
		// The card keeps the connection for a successor, which sends the NOTIFICATION.
		retentions[pending.Card-fabric.ProcessorCount].InputOffsets[pending.ID] = math.MaxUint64
	}
	for _, connection := range l.listConnections() {
		retention := &retentions[connection.Card-fabric.ProcessorCount]
		retention.InputOffsets[connection.ID] = connection.Input.Offset
		if connection.ID != pending.ID && (connection.ID != l.head.ID || !l.mayContinue()) {
			retention.Unprotected = append(retention.Unprotected, connection.ID)
		}
	}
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
	// retained paths the standby lacks, and for each handshake while no connection could continue.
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
	for _, l := range s.logs {
		if l.head.IsEstablished {
			protection.Reasons[l.head.Neighbor] = cmp.Or(common, l.explainCopy(), s.explainRetention(l, statuses))
			protection.UpdateLag += l.countUnacknowledgedUpdates()
		} else if l.head.ID != 0 && common != "" {
			protection.Reasons[l.head.Neighbor] = common // The neighbor may have the KEEPALIVE, and so an established session.
		} else if hasAny, _ := l.hasPaths(); hasAny && l.routeState != RoutesIncomplete && (common != "" || !l.isFollowed()) {
			protection.Reasons[l.head.Neighbor] = cmp.Or(common, loadingReason)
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

func (l *Log) explainCopy() string {
	switch {
	case l.routeState == RoutesIncomplete, l.routeState == RoutesAdopted && l.state == stateAbsent:
		return "its graceful restart after a takeover has not finished"
	case l.isFollowed():
		return ""
	default:
		return cmp.Or(l.dropReason, loadingReason)
	}
}

func (l *Log) mayContinue() bool {
	return l.sender.isNonstop && l.routeState != RoutesIncomplete
}

// explainRetention applies to a log whose connection is established.
func (s *Sender) explainRetention(l *Log, statuses map[cardlink.ConnectionID]cardlink.RelayStatus) string {
	status, isReported := statuses[l.head.ID]
	_, watermark, err := decodeWatermarks(status, s.programmer.GetEpoch(), l.head.Negotiated.Families)
	connections := l.listConnections()
	switch {
	case !isReported || len(connections) == 0 || status.InputStart > connections[len(connections)-1].Input.Offset:
		return "its card does not retain the input that the standby lacks"
	case l.mayContinue() && (err != nil || max(watermark.Sequence, l.getPendingSequence()) < s.mirrored.JournalStart):
		return "the standby does not know yet what the neighbor has been sent"
	default:
		return ""
	}
}
