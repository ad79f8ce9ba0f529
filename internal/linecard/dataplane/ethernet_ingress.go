package dataplane

import (
	"cmp"

	"nsfr/internal/config"
	"nsfr/internal/platform/packetsocket"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
)

// ethernetForwarder is the part of the forwarder that only a card with interfaces has.
type ethernetForwarder struct {
	reader *packetsocket.Reader
	writer *packetsocket.Writer
	// sources and sourceEntries are the keys and the results of the reverse-path check.
	sources       [BatchSize]route.Prefix
	sourceEntries [BatchSize]route.Entry
	errors        errorQueue
	// resolutionLimiters is indexed by a hash of the host's address.
	resolutionLimiters [resolutionLimiterCount]rateLimiter
	fragment           [MaxPacketSize]byte
}

func newEthernetForwarder() *ethernetForwarder {
	return &ethernetForwarder{reader: packetsocket.NewReader(BatchSize), writer: packetsocket.NewWriter(2 * BatchSize)}
}

// readLink forwards a batch of frames of family. A frame can stand for many packets.
func (f *forwarder) readLink(table *egressTable, link *ethernetLink, family route.Family) (frameCount, packetCount int) {
	frameCount = table.ethernet.reader.Receive(link.receivers[family])
	for index := range frameCount {
		received := table.ethernet.reader.GetFrame(index)
		whole, err := packet.Parse(received.Payload)
		switch {
		case err != nil || whole.Family() != family:
			f.countDrop(dropMalformed)
		case table.isLocal[whole.DestinationPrefix()] || whole.Destination().IsLinkLocalUnicast() && family == route.IPv6:
			table.receiveEcho(whole) // The kernel has its own copy of any packet.
		case !whole.IsRoutable() || table.isLocal[whole.SourcePrefix()]:
			f.countDrop(dropMartian)
		case !link.Addresses[family].IsValid():
			f.countDrop(dropUnknownSource)
		default:
			count, size := f.admitFrame(table, link, whole, received.Offload)
			if port := cmp.Or(link.portsBySender[getSenderKey(received.Source, family)], link.basePort); port != nil {
				port.received.add(count, size)
			}
			packetCount += count
		}
	}
	f.routeFromLink(table, link)
	return frameCount, max(packetCount, frameCount)
}

// admitFrame copies the packets that whole stands for to the forwarder's buffers, as they
// would be on a wire. It returns their number and their total size.
func (f *forwarder) admitFrame(table *egressTable, link *ethernetLink, whole packet.Packet, offload packetsocket.Offload) (int, int) {
	if offload.SegmentSize == 0 {
		isComplete := offload.ChecksumStart == 0 || whole.CompleteChecksum(offload.ChecksumStart, offload.ChecksumOffset)
		if !isComplete || len(whole) > MaxPacketSize {
			f.countDrop(dropMalformed)
			return 0, 0
		}
		buffer := f.getBuffer(f.admittedCount)
		f.admitFromLink(table, link, buffer[:copy(buffer, whole)])
		return 1, len(whole)
	}
	plan, isValid := whole.PlanSegments(offload.ChecksumStart, offload.SegmentSize, offload.IsUDP)
	if !isValid || plan.GetSize(whole) > MaxPacketSize {
		f.countDrop(dropMalformed)
		return 0, 0
	}
	plan.RepeatsCWR = !offload.HasClassicECN
	size := 0
	for index := range plan.Count {
		segment := plan.PutSegment(f.getBuffer(f.admittedCount), whole, index)
		size += len(segment)
		f.admitFromLink(table, link, segment)
	}
	return plan.Count, size
}

// admitFromLink takes a packet in the first free buffer, and leaves a buffer free.
func (f *forwarder) admitFromLink(table *egressTable, link *ethernetLink, inner packet.Packet) {
	table.ethernet.sources[f.admittedCount] = inner.SourcePrefix()
	f.queueLookup(inner)
	if f.admittedCount == BatchSize {
		f.routeFromLink(table, link)
	}
}

// routeFromLink is routeAdmitted with the reverse-path check and ICMP errors. A packet that fails
// the check causes no error, since its source may be a victim's.
func (f *forwarder) routeFromLink(table *egressTable, link *ethernetLink) {
	ethernet, count := table.ethernet, f.admittedCount
	routes := f.plane.options.Replica.AcquireTable()
	f.lookUpAdmitted(table, routes)
	if link.ReversePathCheck != "" {
		routes.LookupBatch(ethernet.sources[:count], ethernet.sourceEntries[:])
		table.resolveSources(routes, link, ethernet.sourceEntries[:count])
	}
	f.plane.options.Replica.ReleaseTable()

	for index, entry := range f.entries[:count] {
		span := f.admitted[index]
		switch inner := frame(f.memory[span.start:span.end]).getPacket(); {
		case link.ReversePathCheck != "" && !table.passesReversePathCheck(link, ethernet.sourceEntries[index]):
			f.countDrop(dropReversePath)
		case entry.Port == route.NoPort:
			f.countDrop(dropNoRoute)
			ethernet.errors.add(packet.NetworkUnreachable, inner, link)
		case !inner.DecrementTTL():
			f.countDrop(dropTTLExpired)
			ethernet.errors.add(packet.TimeExceeded, inner, link)
		default:
			f.routePacket(table, span, entry)
		}
	}
	f.admittedCount = 0
}

// passesReversePathCheck takes the route to the source of a packet from link.
func (t *egressTable) passesReversePathCheck(link *ethernetLink, entry route.Entry) bool {
	if link.ReversePathCheck == config.ReversePathLoose {
		return entry.Port != route.NoPort && entry.Port != route.DiscardPort
	}
	return entry.Port != route.DiscardPort && (t.leadsToLink(entry.Port, link) || t.leadsToLink(entry.Backup, link))
}

func (t *egressTable) leadsToLink(id route.PortID, link *ethernetLink) bool {
	return t.findNextHop(id).link == link
}
