package forwardbench

import (
	"context"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/wire/packet"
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

// neighbors holds the socket behind each port of the card.
type neighbors struct {
	conns       [portCount]*udpbatch.Conn
	workerCount int
}

// openNeighbors returns sockets that close when ctx ends. They are polled, so
// that a target pays for no wakeup, which would hide its own cost.
func openNeighbors(ctx context.Context, addresses layout, coreCount int) (neighbors, error) {
	opened := neighbors{workerCount: min(coreCount, maxWorkerCount)}
	for index := range opened.conns {
		conn, err := udpbatch.Listen(addresses.getNeighborEndpoint(index), udpbatch.Options{BufferSize: dataplane.SocketBufferSize, Polled: true})
		if err != nil {
			return neighbors{}, err
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		opened.conns[index] = conn
	}
	return opened, nil
}

// load is the traffic of one measurement.
type load struct {
	destination netip.AddrPort
	probes      []probe
	// isRouted tells whether the target selects ports and decrements the TTL.
	isRouted bool

	sentCount, receivedCount, wrongCount atomic.Int64
	// stoppedCount counts the workers that will send no more.
	stoppedCount atomic.Int64
}

// run sends until ctx ends and returns the packets per second that came back.
func (l *load) run(ctx context.Context, sockets neighbors) float64 {
	var workers sync.WaitGroup
	defer workers.Wait()
	start := time.Now()
	for worker := range sockets.workerCount {
		workers.Go(func() { l.runWorker(ctx, sockets, worker) })
	}
	<-ctx.Done()
	return float64(l.receivedCount.Load()) / time.Since(start).Seconds()
}

func (l *load) getInFlightCount() int64 {
	return l.sentCount.Load() - l.receivedCount.Load()
}

// runWorker serves every workerCount-th socket, starting at index worker.
func (l *load) runWorker(ctx context.Context, sockets neighbors, worker int) {
	reader := udpbatch.NewReader(udpbatch.AllocateBuffers(dataplane.BatchSize, maxProbeSize))
	writer, buffers := udpbatch.NewWriter(dataplane.BatchSize), udpbatch.AllocateBuffers(dataplane.BatchSize, maxProbeSize)
	receiveAll := func() {
		for index := worker; index < portCount; index += sockets.workerCount {
			l.receiveBatch(reader, sockets.conns[index], byte(index))
		}
	}
	for ctx.Err() == nil {
		if l.getInFlightCount() < windowSize {
			l.sendBatch(writer, sockets.conns[worker], buffers)
		}
		receiveAll()
	}
	l.stoppedCount.Add(1)
	for deadline := time.Now().Add(drainTimeout); time.Now().Before(deadline); runtime.Gosched() {
		if l.stoppedCount.Load() == int64(sockets.workerCount) && l.getInFlightCount() == 0 {
			return
		}
		receiveAll()
	}
}

func (l *load) sendBatch(writer *udpbatch.Writer, conn *udpbatch.Conn, buffers [][]byte) {
	first := int(l.sentCount.Add(int64(len(buffers))))
	for index, buffer := range buffers {
		next := l.probes[(first+index)%len(l.probes)]
		endpoint, payload := netip.AddrPortFrom(next.destination, discardPort), [probePayloadSize]byte{next.portIndex}
		inner := packet.UDP{Source: endpoint, Destination: endpoint, TTL: probeTTL, Payload: payload[:]}
		writer.Add(conn, inner.AppendEncapsulated(buffer[:0]), l.destination)
	}
	writer.Flush()
}

func (l *load) receiveBatch(reader *udpbatch.Reader, conn *udpbatch.Conn, portIndex byte) {
	messages, _ := reader.TryRead(conn) // It fails only once the run has been canceled.
	for index := range messages {
		if !l.isCorrect(messages[index].Payload, portIndex) {
			l.wrongCount.Add(1)
		}
	}
	if len(messages) > 0 {
		l.receivedCount.Add(int64(len(messages)))
	}
}

func (l *load) isCorrect(datagram []byte, portIndex byte) bool {
	inner, err := packet.Decapsulate(datagram)
	if err != nil {
		return false
	}
	received, err := inner.ParseUDP()
	return err == nil && len(received.Payload) == probePayloadSize &&
		(!l.isRouted || received.TTL == probeTTL-1 && received.Payload[0] == portIndex)
}
