package dataplane

import "nsfr/internal/wire/route"

type dropCause uint8

const (
	dropUnknownSource dropCause = iota
	dropUnauthenticated
	dropMalformed
	dropTTLExpired
	dropNoRoute
	dropDiscardRoute
	dropPortDown
	dropSendFailed
	dropCauseCount
)

var dropCauseNames = [dropCauseCount]string{
	dropUnknownSource:   "unknown_source",
	dropUnauthenticated: "unauthenticated",
	dropMalformed:       "malformed",
	dropTTLExpired:      "ttl_expired",
	dropNoRoute:         "no_route",
	dropDiscardRoute:    "discard_route",
	dropPortDown:        "port_down",
	dropSendFailed:      "send_failed",
}

// PortCounters count the packets of a port since it was opened.
type PortCounters struct {
	ReceivedCount, SentCount uint64
}

// GetPortCounters returns the counters of one of this card's ports, if it is open.
func (p *Plane) GetPortCounters(id route.PortID) (counters PortCounters, isOpen bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	port := p.localPorts[id]
	if port == nil {
		return PortCounters{}, false
	}
	return PortCounters{port.receivedCount.Load(), port.sentCount.Load()}, true
}

// GetDropCounts returns the number of dropped packets by cause, such as "no_route".
func (p *Plane) GetDropCounts() map[string]uint64 {
	counts := make(map[string]uint64, dropCauseCount)
	for cause, name := range dropCauseNames {
		counts[name] = p.dropCounts[cause].Load()
	}
	return counts
}
