package forwardbench

import (
	"context"
	"errors"
	"net"

	"golang.org/x/sys/unix"

	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/platform/packetsocket"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
)

// deviceSockets are the sockets that a card would have on a device. They stay open until the process ends.
type deviceSockets struct {
	device
	sender    *packetsocket.Conn
	receivers [route.FamilyCount]*packetsocket.Conn
}

// openDevices opens one end of each link of target.
func openDevices(target targetKind, isNeighbor bool) (opened [portCount]deviceSockets, err error) {
	for index := range opened {
		sockets := &opened[index]
		sockets.device = device{target, index, isNeighbor}
		found, err := net.InterfaceByName(sockets.getName())
		if err != nil {
			return opened, err
		}
		sockets.sender, err = packetsocket.OpenSender(found.Index, dataplane.SocketBufferSize)
		for _, family := range route.Families {
			var listenErr error
			sockets.receivers[family], listenErr = packetsocket.Listen(found.Index, packet.GetEtherType(family), dataplane.SocketBufferSize)
			err = errors.Join(err, listenErr)
		}
		if err != nil {
			return opened, err
		}
	}
	return opened, nil
}

// ethernetNeighbors implements neighbors.
type ethernetNeighbors struct {
	devices *[portCount]deviceSockets
	// families holds those that have probes.
	families []route.Family
	reader   *packetsocket.Reader
	writer   *packetsocket.Writer
	buffer   [maxProbeSize]byte
}

func (n *ethernetNeighbors) add(portIndex int, probe packet.UDP) {
	own, inner := &n.devices[portIndex], packet.Packet(probe.Append(n.buffer[:0]))
	copy(n.writer.Add(own.sender, own.getHeader(packet.GetEtherType(inner.Family())), len(inner)), inner)
}

func (n *ethernetNeighbors) flush() { n.writer.Flush() }

func (n *ethernetNeighbors) receive(portIndex int, visit func(packet.Packet, error)) {
	for _, family := range n.families {
		for index := range n.reader.Receive(n.devices[portIndex].receivers[family]) {
			visit(packet.Parse(n.reader.GetFrame(index).Payload))
		}
	}
}

// runEthernetRelay is runRelay for frames. It replaces only their Ethernet header.
func runEthernetRelay(ctx context.Context) error {
	const pollTimeoutMs = 100
	devices, err := openDevices(targetRelay, false)
	if err != nil {
		return err
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	events := make([]unix.EpollEvent, portCount*route.FamilyCount)
	for index := 0; err == nil && index < len(events); index++ {
		descriptor := devices[index/route.FamilyCount].receivers[index%route.FamilyCount].GetDescriptor()
		err = unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(index)})
	}
	reader, writer := packetsocket.NewReader(dataplane.BatchSize), packetsocket.NewWriter(2*dataplane.BatchSize)
	for err == nil && ctx.Err() == nil {
		count, _ := unix.EpollWait(epoll, events, pollTimeoutMs) // It fails only after a signal.
		for _, event := range events[:max(count, 0)] {
			family := route.Family(event.Fd % route.FamilyCount)
			for index := range reader.Receive(devices[event.Fd/route.FamilyCount].receivers[family]) {
				if inner := reader.GetFrame(index).Payload; len(inner) >= probePayloadSize {
					output := &devices[inner[len(inner)-probePayloadSize]%portCount]
					copy(writer.Add(output.sender, output.getHeader(packet.GetEtherType(family)), len(inner)), inner)
				}
			}
		}
		writer.Flush()
	}
	return err
}
