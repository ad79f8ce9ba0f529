package dataplane

import (
	"time"

	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/packetsocket"
	"nsfr/internal/wire/packet"
)

const (
	// minMTU holds the largest IPv4 header and 8 bytes (RFC 791).
	minMTU = 68

	// Each of these limiters passes packets for unresolved hosts at that interval, with that burst. A flood toward
	// one host thus delays few others, and a scan of a subnet cannot fill the kernel's default of 1,024 neighbor
	// entries, of which each is incomplete for 3 s.
	resolutionLimiterCount = 64
	resolutionInterval     = 500 * time.Millisecond
	resolutionBurst        = 8
)

// transmitOnLink queues a packet for the peer of hop or, on a base port, for its destination.
func (f *forwarder) transmitOnLink(table *egressTable, hop *nextHop, inner packet.Packet) {
	ethernet, link, family := table.ethernet, hop.link, inner.Family()
	if len(inner) > link.MTU && !inner.MayFragment() {
		f.countDrop(dropTooBig)
		ethernet.errors.add(packet.PacketTooBig, inner, link)
		return
	}
	header := packetsocket.Header{Destination: hop.macs[family], Source: link.MAC, EtherType: packet.GetEtherType(family)}
	if hop.local == link.basePort && !hop.isAttached {
		neighbor := link.hosts[inner.DestinationPrefix()]
		if neighbor.MAC == (packetsocket.MAC{}) {
			f.transmitUnresolved(table, link, inner, neighbor.UnreachableUntil)
			return
		}
		header.Destination = neighbor.MAC
	}
	if len(inner) <= link.MTU {
		hop.local.sent.add(1, copy(ethernet.writer.Add(link.sender, header, len(inner)), inner))
		return
	}
	for offset, isLast := 0, false; !isLast; isLast = offset == 0 {
		size, nextOffset := inner.GetFragmentSize(offset, link.MTU)
		inner.PutFragment(ethernet.writer.Add(link.sender, header, size), offset)
		hop.local.sent.add(1, size)
		offset = nextOffset
	}
}

// transmitUnresolved gives a packet for a host without a MAC address to the kernel, which resolves the
// host and sends the packet then. So the first packets of a connection are not lost (RFC 1812 section 3.3.2).
func (f *forwarder) transmitUnresolved(table *egressTable, link *ethernetLink, inner packet.Packet, unreachableUntil monotonic.Time) {
	ethernet, host, now := table.ethernet, inner.DestinationPrefix(), monotonic.Now()
	limiter := &ethernet.resolutionLimiters[(host.High>>32^host.Low^host.Low>>32)%resolutionLimiterCount]
	sender := link.ipSenders[inner.Family()]
	if now < unreachableUntil {
		ethernet.errors.add(packet.HostUnreachable, inner, link)
	}
	if now < unreachableUntil || sender == nil || table.isLocal[host] || !limiter.allow(now, resolutionInterval, resolutionBurst) {
		f.countDrop(dropUnresolved)
		return
	}
	for offset, isLast := 0, false; !isLast; isLast = offset == 0 {
		part := inner
		if len(inner) > link.MTU {
			size, nextOffset := inner.GetFragmentSize(offset, link.MTU)
			part = ethernet.fragment[:size]
			inner.PutFragment(part, offset)
			offset = nextOffset
		}
		if !sender.Send(part, inner.Destination()) {
			f.countDrop(dropUnresolved)
			return
		}
		link.basePort.sent.add(1, len(part))
	}
}

// flushLinks routes the queued ICMP errors, and sends everything that is queued for an interface.
func (f *forwarder) flushLinks(table *egressTable) {
	queue := &table.ethernet.errors
	for index := range queue.count {
		buffer := f.getBuffer(index)
		f.queueLookup(buffer[:copy(buffer, queue.packets[index][:queue.sizes[index]])])
	}
	if queue.count > 0 {
		queue.count = 0
		f.routeAdmitted(table) // An error causes no further one.
	}
	if droppedCount := table.ethernet.writer.Flush(); droppedCount > 0 {
		f.plane.dropCounts[dropSendFailed].Add(uint64(droppedCount))
	}
}
