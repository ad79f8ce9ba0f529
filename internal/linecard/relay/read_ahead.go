package relay

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/wire/bgp"
)

const (
	// maxReadAhead exceeds a default send buffer and a default receive buffer together.
	maxReadAhead = 16 << 20
	// readAheadTimeout ends the search for the close of a neighbor that goes on sending.
	readAheadTimeout      = 2 * time.Second
	readAheadPollInterval = time.Millisecond
	// A sender's queue is empty once minSegmentSize bytes have not arrived for senderIdleTime
	// and two round trips. A kernel sends its backlog in full segments.
	minSegmentSize = 512
	senderIdleTime = 100 * time.Millisecond
)

// readAhead holds the input that findQueuedClose has taken from the socket before relayInput.
type readAhead struct {
	// mutex is held during each read of the socket.
	mutex sync.Mutex
	input []byte
	// tail holds at least the last bgp.MaxMessageLength bytes that read has returned. The inputLog gets them later.
	tail []byte
	// lastSegmentTime is the monotonic.Time of the last read of at least minSegmentSize bytes.
	lastSegmentTime atomic.Int64
}

func (r *readAhead) read(source *coalescer, buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.input) > 0 {
		byteCount := copy(buffer, r.input)
		r.input = r.input[byteCount:]
		r.tail = appendTail(r.tail, buffer[:byteCount], bgp.MaxMessageLength)
		return byteCount, nil
	}
	r.input = nil
	byteCount, err := source.read(buffer)
	r.recordArrival(byteCount)
	r.tail = appendTail(r.tail, buffer[:byteCount], bgp.MaxMessageLength)
	return byteCount, err
}

func (r *readAhead) recordArrival(byteCount int) {
	if byteCount >= minSegmentSize {
		r.lastSegmentTime.Store(int64(monotonic.Now()))
	}
}

// findQueuedClose reports whether the neighbor has closed c. Its FIN may be queued behind
// data for which the processor has no time yet, so that data is moved to memory.
func (c *connection) findQueuedClose() bool {
	r, buffer, isFull := &c.readAhead, make([]byte, coalescingSize), false
	for deadline := time.Now().Add(readAheadTimeout); ; {
		r.recordArrival(getQueueSize(c.neighborSide, unix.SIOCINQ))
		idleTime := monotonic.Now().Sub(monotonic.Time(r.lastSegmentTime.Load()))
		info, err := readTCPInfo(c.neighborSide)
		if err != nil || info.State != unix.BPF_TCP_ESTABLISHED {
			return true
		}
		if isFull || time.Now().After(deadline) || idleTime > senderIdleTime+2*time.Duration(info.Rtt)*time.Microsecond {
			return false
		}
		byteCount := 0
		if r.mutex.TryLock() { // Otherwise relayInput is reading.
			byteCount, _ = tcp.ReadAvailable(c.neighborSide, buffer) // The socket's state shows an error.
			r.recordArrival(byteCount)
			r.input = append(r.input, buffer[:byteCount]...)
			isFull = len(r.input) >= maxReadAhead
			r.mutex.Unlock()
		}
		if byteCount == 0 {
			time.Sleep(readAheadPollInterval)
		}
	}
}
