package dataplane

import (
	"golang.org/x/sys/unix"

	"nsfr/internal/config"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
)

const (
	// BatchSize is the number of packets in one system call.
	BatchSize = 32
	// MaxPacketSize is the size of the largest IP packet that a card forwards.
	MaxPacketSize = config.MaximumMTU
	// headroom precedes each received packet, so that any header can be put in
	// front of it without a copy.
	headroom   = headerSize
	bufferSize = headerSize + searchSize + MaxPacketSize
)

// frame is headroom followed by a validated IP packet.
type frame []byte

func (f frame) getPacket() packet.Packet { return packet.Packet(f[headroom:]) }

// frameSpan locates a frame in a forwarder's memory without a pointer.
type frameSpan struct {
	start, end int
}

// forwarder is the state of Plane.Forward.
type forwarder struct {
	plane    *Plane
	flowSeed uint64
	// memory holds the buffers of one batch, each behind its headroom.
	memory []byte
	reader *udpbatch.Reader
	writer *udpbatch.Writer
	// bundles holds, by slot, the unfinished bundle for each card.
	bundles []bundle
	// paths holds, by slot, the state of the probes to each card.
	paths []fabricPath
	// admitted holds the batch's packets that await their FIB lookup,
	// destinations their keys and entries the results.
	admittedCount int
	admitted      [BatchSize]frameSpan
	destinations  [BatchSize]route.Prefix
	entries       [BatchSize]route.Entry
}

func newForwarder(plane *Plane) *forwarder {
	f := &forwarder{
		plane:    plane,
		flowSeed: deriveFlowSeed(plane.options.Token),
		memory:   make([]byte, BatchSize*(headroom+bufferSize)),
		writer:   udpbatch.NewWriter(2 * BatchSize), // A port socket and the fabric socket often have input together.
		bundles:  make([]bundle, len(plane.options.Cards)),
		paths:    make([]fabricPath, len(plane.options.Cards)),
	}
	buffers := make([][]byte, BatchSize)
	for index := range buffers {
		buffers[index] = f.getBuffer(index)
	}
	f.reader = udpbatch.NewReader(buffers)
	return f
}

// getBuffer returns the buffer at index, with the capacity that locateFrame needs.
func (f *forwarder) getBuffer(index int) []byte {
	return f.memory[index*(headroom+bufferSize)+headroom:][:bufferSize]
}

// locateFrame returns the frame of inner, which is a slice of one of the buffers.
func (f *forwarder) locateFrame(inner packet.Packet) frameSpan {
	start := cap(f.memory) - cap(inner)
	return frameSpan{start - headroom, start + len(inner)}
}

// admit takes the result of parsing one of the buffers, and counts the hop.
// outerClass is the traffic class of the tunnel header, if there was one.
func (f *forwarder) admit(inner packet.Packet, outerClass uint8, err error) {
	switch {
	case err != nil || len(inner) > MaxPacketSize:
		f.countDrop(dropMalformed)
	case !inner.IsRoutable():
		f.countDrop(dropMartian)
	case !inner.ApplyOuterECN(outerClass):
		f.countDrop(dropCongestion)
	case !inner.DecrementTTL():
		f.countDrop(dropTTLExpired)
	default:
		f.queueLookup(inner)
	}
}

// queueLookup adds inner, which is in one of the buffers, to the admitted packets.
func (f *forwarder) queueLookup(inner packet.Packet) {
	f.admitted[f.admittedCount], f.destinations[f.admittedCount] = f.locateFrame(inner), inner.DestinationPrefix()
	f.admittedCount++
}

// routeAdmitted looks up and queues the admitted packets.
func (f *forwarder) routeAdmitted(table *egressTable) {
	f.lookUpAdmitted(table, f.plane.options.Replica.AcquireTable())
	f.plane.options.Replica.ReleaseTable()

	for index, entry := range f.entries[:f.admittedCount] {
		f.routePacket(table, f.admitted[index], entry)
	}
	f.admittedCount = 0
}

// routePacket takes the result of the packet's lookup.
func (f *forwarder) routePacket(table *egressTable, span frameSpan, entry route.Entry) {
	switch entry.Port {
	case route.NoPort:
		f.countDrop(dropNoRoute)
	case route.DiscardPort:
		f.countDrop(dropDiscardRoute)
	default:
		f.dispatch(table, span, header{port: entry.Port, backup: entry.Backup})
	}
}

// dispatch queues a copy of a routed packet for a port of this card or for another card.
func (f *forwarder) dispatch(table *egressTable, span frameSpan, decision header) {
	outgoing := frame(f.memory[span.start:span.end])
	switch hop := table.selectNextHop(&decision, outgoing.getPacket().Family()); {
	case hop == nil || hop.local == nil && decision.hopCount >= table.getMaxHopCount():
		f.countDrop(dropPortDown)
	case hop.link != nil:
		f.transmitOnLink(table, hop, outgoing.getPacket())
	case hop.local != nil:
		f.transmit(outgoing, hop.local)
	default:
		decision.hopCount, decision.isDetour = decision.hopCount+1, hop.isDetour
		decision.sender = uint8(f.plane.options.Slot)
		if decision.kind = kindPacket; decision.search.visited != 0 {
			// Only a packet from the fabric has a search, so its old header adds to the headroom.
			outgoing, decision.kind = f.memory[span.start-searchSize:span.end], kindSearch
			decision.search.encode(outgoing[headerSize:])
		}
		decision.encode((*[headerSize]byte)(outgoing), f.plane.authenticator)
		f.paths[hop.slot].sentCount++
		f.sendToCard(outgoing, hop.slot)
	}
}

func (f *forwarder) transmit(outgoing frame, port *localPort) {
	port.sent.add(1, len(outgoing.getPacket()))
	if port.socket != nil {
		inner, datagram := outgoing.getPacket(), outgoing[headroom-packet.GREHeaderSize:]
		packet.PutGREHeader(datagram, inner.Family())
		f.writer.AddWithTrafficClass(port.selectSender(inner), datagram, port.transport.Remote, inner.TrafficClass())
	} else if _, errno := port.device.transfer(unix.SYS_WRITE, outgoing.getPacket()); errno != 0 {
		f.countDrop(dropSendFailed)
	}
}

// flush sends everything that is queued.
func (f *forwarder) flush() {
	for slot := range f.bundles {
		f.queueBundle(slot)
	}
	if droppedCount := f.writer.Flush(); droppedCount > 0 {
		f.plane.dropCounts[dropSendFailed].Add(uint64(droppedCount))
	}
}

func (f *forwarder) countDrop(cause dropCause) {
	f.plane.dropCounts[cause].Add(1)
}
