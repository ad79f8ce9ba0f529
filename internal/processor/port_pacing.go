package processor

import (
	"context"
	"io"
	"time"

	"nsfr/internal/platform/wait"
)

const (
	// maxPortQueueTime is the output that may wait for a paced port, as the time that it takes to send.
	maxPortQueueTime = 250 * time.Millisecond
	// portUtilization lets a queue drain that has formed because the card fell behind its rate.
	portUtilization = 0.98
)

// portPacedWriter writes no faster than the card sends. Nothing overtakes the output in
// the socket buffers between the two, which would otherwise hold seconds of a table transfer.
type portPacedWriter struct {
	ctx    context.Context
	writer io.Writer
	// getBytesPerSecond returns 0 for a port without pacing.
	getBytesPerSecond func() int
	// queueSize estimates the bytes that the card had not sent at queueTime.
	queueSize float64
	queueTime time.Time
}

// Write waits after it has written data, so that the caller selects its next messages late.
func (w *portPacedWriter) Write(data []byte) (int, error) {
	w.drainQueue()
	byteCount, err := w.writer.Write(data)
	w.queueSize += float64(byteCount)
	for delay := w.drainQueue(); delay > 0 && err == nil; delay = w.drainQueue() {
		err = wait.Sleep(w.ctx, min(delay, maxPortQueueTime)) // A commit may change the rate meanwhile.
	}
	return byteCount, err
}

// drainQueue updates queueSize, and returns by how much it exceeds maxPortQueueTime.
func (w *portPacedWriter) drainQueue() time.Duration {
	rate := portUtilization * float64(w.getBytesPerSecond())
	if rate == 0 {
		w.queueSize = 0
		return 0
	}
	now := time.Now()
	w.queueSize, w.queueTime = max(w.queueSize-rate*now.Sub(w.queueTime).Seconds(), 0), now
	return time.Duration(w.queueSize/rate*float64(time.Second)) - maxPortQueueTime
}

// getBytesPerSecond returns the rate at which the card sends to the neighbor, or 0.
func (n *neighbor) getBytesPerSecond() int {
	current := n.active.topology.Load()
	if !current.pacedNeighbors[n.address] {
		return 0
	}
	port, neighborCount := current.config.FindNeighbor(n.address).Port, 0
	for index := range current.config.Neighbors {
		if current.config.Neighbors[index].Port == port {
			neighborCount++
		}
	}
	return current.ports[port].GetSessionBytesPerSecond(neighborCount)
}
