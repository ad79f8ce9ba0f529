package dataplane

import (
	"errors"
	"maps"

	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
)

// portTable is all that forwarding knows about ports. It never changes once published.
type portTable struct {
	egress egressTable
	// inputs is keyed by file descriptor.
	inputs map[int]input
}

// input is a source of packets. Exactly one field is set, or link and family.
type input struct {
	link       *ethernetLink
	family     route.Family
	socket     *portSocket
	devicePort *localPort
	isFabric   bool
}

// publishTable returns once forwarding uses only the current ports. The caller holds mutex.
func (p *Plane) publishTable() error {
	inputs := map[int]input{p.fabricConn.GetDescriptor(): {isFabric: true}}
	for _, socket := range p.sockets {
		inputs[socket.conn.GetDescriptor()] = input{socket: &portSocket{socket.conn, maps.Clone(socket.ports)}}
	}
	for _, port := range p.localPorts {
		if port.tun != "" {
			inputs[int(port.device)] = input{devicePort: port}
		}
	}
	table := &portTable{egress: p.buildEgressTable(), inputs: inputs}
	p.attachLinks(&table.egress, inputs)
	p.attachHosts(&table.egress)
	return p.replaceTable(table)
}

// replaceTable lets the loop watch a descriptor only while the published table has
// it. Input that Forward does not read would make the loop spin at its high priority.
// The next call retries a descriptor that cannot be watched.
func (p *Plane) replaceTable(table *portTable) (err error) {
	for descriptor := range p.watched {
		if _, isRetained := table.inputs[descriptor]; !isRetained {
			p.options.Loop.Unwatch(descriptor)
			delete(p.watched, descriptor)
		}
	}
	p.table.Replace(table)
	for descriptor := range table.inputs {
		if !p.watched[descriptor] {
			watchErr := p.options.Loop.Watch(descriptor)
			p.watched[descriptor], err = watchErr == nil, errors.Join(err, watchErr)
		}
	}
	return err
}

// Forward forwards one batch from each of descriptors, as fastpath.Handler's
// ReadInput does. Calls must not overlap.
func (p *Plane) Forward(descriptors []int) (packetCount int, hasBacklog bool) {
	table, f := p.table.Acquire(), p.forwarder
	for _, descriptor := range descriptors {
		count := 0
		switch source := table.inputs[descriptor]; {
		case source.socket != nil:
			count = f.readSocket(&table.egress, source.socket)
		case source.link != nil:
			var segmentCount int
			count, segmentCount = f.readLink(&table.egress, source.link, source.family)
			packetCount += segmentCount - count
		case source.devicePort != nil:
			count = f.readDevice(&table.egress, source.devicePort)
		case source.isFabric:
			var bundledCount int
			count, bundledCount = f.readFabric(&table.egress)
			packetCount += max(bundledCount-count, 0)
		}
		packetCount, hasBacklog = packetCount+count, hasBacklog || count == BatchSize
	}
	if table.egress.ethernet != nil {
		f.flushLinks(&table.egress)
	}
	f.flush()
	p.table.Release()
	return packetCount, hasBacklog
}

// readSocket forwards a batch that neighbors have sent to socket, and returns its size.
func (f *forwarder) readSocket(table *egressTable, socket *portSocket) int {
	count := f.reader.Receive(socket.conn)
	for index := range count {
		message := f.reader.GetMessage(index)
		port := socket.ports[socket.getPortKey(message.Source)]
		if port == nil {
			f.countDrop(dropUnknownSource)
			continue
		}
		if isPDU(message.Payload) {
			f.passPDU(port.id, message.Payload)
			continue
		}
		inner, err := packet.Decapsulate(message.Payload)
		if err == nil && inner.TTL() >= packet.EchoTTL-1 && f.handleTunnelEcho(table, port, inner) {
			continue
		}
		port.received.add(1, len(inner))
		f.admit(inner, message.TrafficClass, err)
	}
	f.routeAdmitted(table)
	return count
}
