package dataplane

import (
	"sync/atomic"

	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/wire/route"
)

type dropCause uint8

const (
	dropUnknownSource dropCause = iota
	dropUnauthenticated
	dropMalformed
	dropMartian
	dropCongestion
	dropTTLExpired
	dropNoRoute
	dropDiscardRoute
	dropPortDown
	dropSendFailed
	dropReceiveBufferFull
	dropFabricUnanswered
	dropReversePath
	dropTooBig
	dropUnresolved
	dropCauseCount
)

var dropCauseNames = [dropCauseCount]string{
	dropUnknownSource:     "unknown_source",
	dropUnauthenticated:   "unauthenticated",
	dropMalformed:         "malformed",
	dropMartian:           "martian",
	dropCongestion:        "congestion",
	dropTTLExpired:        "ttl_expired",
	dropNoRoute:           "no_route",
	dropDiscardRoute:      "discard_route",
	dropPortDown:          "port_down",
	dropSendFailed:        "send_failed",
	dropReceiveBufferFull: "receive_buffer_full",
	dropFabricUnanswered:  "fabric_unanswered",
	dropReversePath:       "reverse_path",
	dropTooBig:            "too_big",
	dropUnresolved:        "host_unresolved",
}

// trafficCounter counts IP packets and their bytes.
type trafficCounter struct {
	packetCount, byteCount atomic.Uint64
}

func (c *trafficCounter) add(packetCount, byteCount int) {
	c.packetCount.Add(uint64(packetCount))
	c.byteCount.Add(uint64(byteCount))
}

// PortCounters count the packets of a port since it was opened, and their bytes from the IP header on.
type PortCounters struct {
	ReceivedCount, SentCount uint64
	ReceivedBytes, SentBytes uint64
}

// GetPortCounters returns the counters of one of this card's ports, if it is open.
func (p *Plane) GetPortCounters(id route.PortID) (counters PortCounters, isOpen bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	port := p.localPorts[id]
	if port == nil {
		return PortCounters{}, false
	}
	return PortCounters{
		ReceivedCount: port.received.packetCount.Load(), SentCount: port.sent.packetCount.Load(),
		ReceivedBytes: port.received.byteCount.Load(), SentBytes: port.sent.byteCount.Load(),
	}, true
}

// GetDropCounts returns the number of dropped packets by cause, such as "no_route".
func (p *Plane) GetDropCounts() map[string]uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.collectSocketDrops()
	counts := make(map[string]uint64, dropCauseCount)
	for cause, name := range dropCauseNames {
		counts[name] = p.dropCounts[cause].Load()
	}
	return counts
}

// GetSocketBufferSize returns SocketBufferSize, or the size at which the kernel caps it.
func (p *Plane) GetSocketBufferSize() int {
	return p.fabricConn.GetStatistics().BufferSize
}

// collectSocketDrops counts what the kernel has dropped since the previous call.
// The caller holds mutex.
func (p *Plane) collectSocketDrops() {
	current := map[*udpbatch.Conn]uint32{p.fabricConn: 0}
	for _, socket := range p.sockets {
		current[socket.conn] = 0
	}
	for conn := range current {
		if conn.GetDescriptor() >= 0 {
			current[conn] = conn.GetStatistics().DropCount
			p.dropCounts[dropReceiveBufferFull].Add(uint64(current[conn] - p.socketDropCounts[conn]))
		}
	}
	p.socketDropCounts = current
	for _, sockets := range p.devices {
		for _, receiver := range sockets.receivers {
			if receiver != nil {
				p.dropCounts[dropReceiveBufferFull].Add(receiver.TakeDropCount())
			}
		}
	}
}
