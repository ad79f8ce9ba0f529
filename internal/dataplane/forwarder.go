package dataplane

import (
	"slices"

	"nsfr/internal/packet"
	"nsfr/internal/route"
	"nsfr/internal/udpbatch"
)

const (
	// BatchSize is the number of packets in one system call.
	BatchSize = 32
	// MaxPacketSize is the size of the largest IP packet that a card forwards.
	MaxPacketSize = 9216
	// headroom precedes each received packet, so that any header can be put in
	// front of it without a copy.
	headroom = headerSize
)

// frame is headroom followed by a validated IP packet.
type frame []byte

// newFrame returns the frame of inner, which is a slice of buffer.
func newFrame(buffer []byte, inner packet.Packet) frame {
	start := cap(buffer) - cap(inner)
	return slices.Clip(buffer[start-headroom : start+len(inner)])
}

func (f frame) getPacket() packet.Packet { return packet.Packet(f[headroom:]) }

// forwarder is the state of the goroutine that serves one socket or device.
type forwarder struct {
	plane   *Plane
	buffers [][]byte
	writer  *udpbatch.Writer
	// bundles holds, by slot, the unfinished bundle for each card.
	bundles [][]byte
	// admitted holds the batch's packets that await their FIB lookup,
	// destinations their keys and entries the results.
	admitted     []frame
	destinations []route.Prefix
	entries      []route.Entry
}

func newForwarder(plane *Plane, batchSize int) *forwarder {
	return &forwarder{
		plane:   plane,
		buffers: udpbatch.AllocateBuffers(batchSize, headroom+headerSize+MaxPacketSize),
		writer:  udpbatch.NewWriter(batchSize),
		bundles: make([][]byte, len(plane.options.Cards)),
		entries: make([]route.Entry, batchSize),
	}
}

// readBatches calls handle for each batch of conn until conn is closed. Message
// i is in f.buffers[i], behind the headroom.
func (f *forwarder) readBatches(conn *udpbatch.Conn, handle func([]udpbatch.Message)) {
	payloads := make([][]byte, len(f.buffers))
	for index, buffer := range f.buffers {
		payloads[index] = buffer[headroom:]
	}
	for reader := udpbatch.NewReader(payloads); ; {
		messages, err := reader.Read(conn)
		if err != nil {
			return
		}
		handle(messages)
	}
}

// serveSocket forwards the packets that neighbors send to socket.
func (f *forwarder) serveSocket(socket *portSocket) {
	f.readBatches(socket.conn, func(messages []udpbatch.Message) {
		ports := *socket.ports.Load()
		for index := range messages {
			port := ports[socket.getPortKey(messages[index].Source)]
			if port == nil {
				f.countDrop(dropUnknownSource)
				continue
			}
			port.receivedCount.Add(1)
			f.admit(index, messages[index].Payload, packet.Decapsulate)
		}
		f.routeAdmitted()
	})
}

// admit validates data, a slice of f.buffers[index], and counts the hop.
func (f *forwarder) admit(index int, data []byte, parse func([]byte) (packet.Packet, error)) {
	switch inner, err := parse(data); {
	case err != nil || len(inner) > MaxPacketSize:
		f.countDrop(dropMalformed)
	case !inner.IsRoutable():
		f.countDrop(dropNoRoute)
	case !inner.DecrementTTL():
		f.countDrop(dropTTLExpired)
	default:
		f.admitted = append(f.admitted, newFrame(f.buffers[index], inner))
		f.destinations = append(f.destinations, inner.DestinationPrefix())
	}
}

// routeAdmitted looks up and sends the admitted packets.
func (f *forwarder) routeAdmitted() {
	f.plane.options.Replica.AcquireTable().LookupBatch(f.destinations, f.entries)
	f.plane.options.Replica.ReleaseTable()

	for index, admitted := range f.admitted {
		switch entry := f.entries[index]; entry.Port {
		case route.NoPort:
			f.countDrop(dropNoRoute)
		case route.DiscardPort:
			f.countDrop(dropDiscardRoute)
		default:
			f.dispatch(admitted, header{port: entry.Port, backup: entry.Backup})
		}
	}
	f.admitted, f.destinations = f.admitted[:0], f.destinations[:0]
	f.flush()
}

// dispatch queues a routed packet for a port of this card or for another card.
func (f *forwarder) dispatch(outgoing frame, decision header) {
	switch hop := f.plane.egress.Load().selectNextHop(&decision); {
	case !hop.isUsable() || hop.local == nil && decision.hopCount >= maxHopCount:
		f.countDrop(dropPortDown)
	case hop.local != nil:
		f.transmit(outgoing, hop.local)
	default:
		decision.hopCount, decision.isDetour = decision.hopCount+1, hop.isDetour
		decision.encode((*[headerSize]byte)(outgoing), f.plane.authenticator)
		f.sendToCard(outgoing, hop.slot)
	}
}

func (f *forwarder) transmit(outgoing frame, port *localPort) {
	port.sentCount.Add(1)
	if port.device != nil {
		f.writeToDevice(port.device, outgoing)
		return
	}
	datagram := outgoing[headroom-packet.GREHeaderSize:]
	packet.AppendGREHeader(datagram[:0], outgoing.getPacket().Family())
	f.writer.Add(port.socket.conn, datagram, port.Transport.Remote)
}

// flush ends a batch.
func (f *forwarder) flush() {
	for slot := range f.bundles {
		f.queueBundle(slot)
	}
	f.sendQueued()
}

func (f *forwarder) sendQueued() {
	if droppedCount := f.writer.Flush(); droppedCount > 0 {
		f.plane.dropCounts[dropSendFailed].Add(uint64(droppedCount))
	}
}

func (f *forwarder) countDrop(cause dropCause) {
	f.plane.dropCounts[cause].Add(1)
}
