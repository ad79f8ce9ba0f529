package forwardbench

import (
	"context"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/platform/packetsocket"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
)

const (
	// windowSize is the number of packets in flight. It keeps a target busy and
	// fits a socket buffer of Linux's default size.
	windowSize = 320
	// maxWorkerCount is enough to outpace a target, although a worker does the
	// same system calls for each packet.
	maxWorkerCount = 4
	// drainTimeout is how long a packet may take before it counts as lost.
	drainTimeout = time.Second

	probeTTL = 64
	// probePayloadSize gives an IPv4 packet of 64 bytes.
	probePayloadSize = 36
	maxProbeSize     = 128
	discardPort      = 9
)

// neighbors is one worker's access to the neighbors behind the ports of one target. Its
// sockets are polled, so that a target pays for no wakeup, which would hide its own cost.
type neighbors interface {
	// add queues a probe from the neighbor at portIndex until flush.
	add(portIndex int, probe packet.UDP)
	flush()
	// receive calls visit with each packet of one batch, or with the reason why it is invalid.
	receive(portIndex int, visit func(packet.Packet, error))
}

// openNeighbors returns, for each target, a function that gives a worker its neighbors.
func openNeighbors(ctx context.Context, addresses layout, families []route.Family) (open [targetKindCount]func() neighbors, err error) {
	if addresses.IsEthernet {
		for target := range targetKindCount {
			devices, err := openDevices(target, true)
			if err != nil {
				return open, err
			}
			open[target] = func() neighbors {
				reader, writer := packetsocket.NewReader(dataplane.BatchSize), packetsocket.NewWriter(dataplane.BatchSize)
				return &ethernetNeighbors{devices: &devices, families: families, reader: reader, writer: writer}
			}
		}
		return open, nil
	}
	var conns [portCount]*udpbatch.Conn
	for index := range conns {
		options := udpbatch.Options{BufferSize: dataplane.SocketBufferSize, Polled: true}
		if conns[index], err = udpbatch.Listen(addresses.getNeighborEndpoint(index), options); err != nil {
			return open, err
		}
		context.AfterFunc(ctx, func() { _ = conns[index].Close() })
	}
	for target := range targetKernel {
		open[target] = func() neighbors {
			return &greNeighbors{
				conns: &conns, destination: addresses.getTargetEndpoint(target == targetRelay),
				reader: udpbatch.NewReader(udpbatch.AllocateBuffers(dataplane.BatchSize, maxProbeSize)),
				writer: udpbatch.NewWriter(dataplane.BatchSize),
			}
		}
	}
	return open, nil
}

// greNeighbors implements neighbors.
type greNeighbors struct {
	conns       *[portCount]*udpbatch.Conn
	destination netip.AddrPort
	reader      *udpbatch.Reader
	writer      *udpbatch.Writer
	buffer      [maxProbeSize]byte
}

func (n *greNeighbors) add(portIndex int, probe packet.UDP) {
	n.writer.Add(n.conns[portIndex], probe.AppendEncapsulated(n.buffer[:0]), n.destination)
}

func (n *greNeighbors) flush() { n.writer.Flush() }

func (n *greNeighbors) receive(portIndex int, visit func(packet.Packet, error)) {
	messages, _ := n.reader.TryRead(n.conns[portIndex]) // It fails only once the run has been canceled.
	for index := range messages {
		visit(packet.Decapsulate(messages[index].Payload))
	}
}

// load is the traffic of one measurement.
type load struct {
	workerCount int
	probes      []probe
	// isRouted tells whether the target selects ports and decrements the TTL.
	isRouted bool

	sentCount, receivedCount, wrongCount atomic.Int64
	// stoppedCount counts the workers that will send no more.
	stoppedCount atomic.Int64
}

// run sends until ctx ends and returns the packets per second that came back.
func (l *load) run(ctx context.Context, open func() neighbors) float64 {
	var workers sync.WaitGroup
	defer workers.Wait()
	start := time.Now()
	for worker := range l.workerCount {
		workers.Go(func() { l.runWorker(ctx, open(), worker) })
	}
	<-ctx.Done()
	return float64(l.receivedCount.Load()) / time.Since(start).Seconds()
}

func (l *load) getInFlightCount() int64 {
	return l.sentCount.Load() - l.receivedCount.Load()
}

// runWorker serves every workerCount-th port, starting at index worker.
func (l *load) runWorker(ctx context.Context, sockets neighbors, worker int) {
	var portIndex int
	var receivedCount int64
	check := func(inner packet.Packet, err error) {
		receivedCount++
		if err != nil || !l.isCorrect(inner, byte(portIndex)) {
			l.wrongCount.Add(1)
		}
	}
	receiveAll := func() {
		for portIndex = worker; portIndex < portCount; portIndex += l.workerCount {
			sockets.receive(portIndex, check)
			if receivedCount > 0 {
				l.receivedCount.Add(receivedCount)
				receivedCount = 0
			}
		}
	}
	payload := make([]byte, probePayloadSize)
	for ctx.Err() == nil {
		if l.getInFlightCount() < windowSize {
			l.sendBatch(sockets, worker, payload)
		}
		receiveAll()
	}
	l.stoppedCount.Add(1)
	for deadline := time.Now().Add(drainTimeout); time.Now().Before(deadline); runtime.Gosched() {
		if l.stoppedCount.Load() == int64(l.workerCount) && l.getInFlightCount() == 0 {
			return
		}
		receiveAll()
	}
}

func (l *load) sendBatch(sockets neighbors, portIndex int, payload []byte) {
	first := int(l.sentCount.Add(dataplane.BatchSize))
	for index := range dataplane.BatchSize {
		next := l.probes[(first+index)%len(l.probes)]
		endpoint := netip.AddrPortFrom(next.destination, discardPort)
		payload[0] = next.portIndex
		sockets.add(portIndex, packet.UDP{Source: endpoint, Destination: endpoint, TTL: probeTTL, Payload: payload})
	}
	sockets.flush()
}

func (l *load) isCorrect(inner packet.Packet, portIndex byte) bool {
	received, err := inner.ParseUDP()
	return err == nil && len(received.Payload) == probePayloadSize &&
		(!l.isRouted || received.TTL == probeTTL-1 && received.Payload[0] == portIndex)
}
