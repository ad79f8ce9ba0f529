package dataplane

import (
	"maps"

	"nsfr/internal/packet"
)

// portTable is all that forwarding knows about ports. It never changes once published.
type portTable struct {
	egress egressTable
	// inputs is keyed by file descriptor.
	inputs map[int]input
}

// input is a source of packets. Exactly one field is set.
type input struct {
	socket     *portSocket
	devicePort *localPort
	isFabric   bool
}

// publishTable returns once forwarding uses only the current ports. The caller holds mutex.
func (p *Plane) publishTable() {
	inputs := map[int]input{p.fabricConn.GetDescriptor(): {isFabric: true}}
	for _, socket := range p.sockets {
		inputs[socket.conn.GetDescriptor()] = input{socket: &portSocket{socket.conn, maps.Clone(socket.ports)}}
	}
	for _, port := range p.localPorts {
		if port.socket == nil {
			inputs[int(port.device)] = input{devicePort: port}
		}
	}
	p.table.Replace(&portTable{egress: p.buildEgressTable(), inputs: inputs})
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
		case source.devicePort != nil:
			count = f.readDevice(&table.egress, source.devicePort)
		case source.isFabric:
			count = f.readFabric(&table.egress)
		}
		packetCount, hasBacklog = packetCount+count, hasBacklog || count == BatchSize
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
		port.receivedCount.Add(1)
		f.admit(packet.Decapsulate(message.Payload))
	}
	f.routeAdmitted(table)
	return count
}
