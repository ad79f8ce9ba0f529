package udpbatch

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

type queuedDatagram struct {
	conn        *Conn
	payload     []byte
	destination netip.AddrPort
}

// Writer queues datagrams and sends them with one system call for each socket,
// in order within a socket. It never blocks: like a router's interface, it
// drops what the kernel does not accept. It is not safe for concurrent use.
type Writer struct {
	vector       messageVector
	queue        []queuedDatagram
	droppedCount int

	// sendCallback is sendPending, bound once so that Flush does not allocate.
	sendCallback func(descriptor uintptr)
	pending      []messageHeader
}

// NewWriter returns a Writer that queues up to capacity datagrams.
func NewWriter(capacity int) *Writer {
	w := &Writer{vector: newMessageVector(capacity), queue: make([]queuedDatagram, 0, capacity)}
	w.sendCallback = w.sendPending
	return w
}

// Add queues payload to be sent from conn to destination, and sends the queue
// if that fills it. payload must not change until the queue has been sent.
func (w *Writer) Add(conn *Conn, payload []byte, destination netip.AddrPort) {
	w.queue = append(w.queue, queuedDatagram{conn, payload, destination})
	if len(w.queue) == cap(w.queue) {
		w.sendQueue()
	}
}

// Flush sends the queue. It returns how many datagrams the kernel has refused
// since the previous Flush.
func (w *Writer) Flush() (droppedCount int) {
	w.sendQueue()
	droppedCount, w.droppedCount = w.droppedCount, 0
	return droppedCount
}

func (w *Writer) sendQueue() {
	for len(w.queue) > 0 {
		conn := w.queue[0].conn
		w.moveToPending(conn)
		if conn.socket.raw.Control(w.sendCallback) != nil {
			w.droppedCount += len(w.pending)
		}
	}
}

// moveToPending moves the datagrams of conn from the queue to the vector.
func (w *Writer) moveToPending(conn *Conn) {
	others, count := w.queue[:0], 0
	for index := range w.queue {
		datagram := &w.queue[index]
		if datagram.conn != conn {
			others = append(others, *datagram)
			continue
		}
		w.vector.setBuffer(count, datagram.payload)
		w.vector.addresses[count].encode(datagram.destination)
		count++
	}
	w.queue, w.pending = others, w.vector.headers[:count]
}

func (w *Writer) sendPending(descriptor uintptr) {
	for len(w.pending) > 0 {
		count, errno := transferMessages(unix.SYS_SENDMMSG, descriptor, w.pending)
		if errno != 0 {
			// The error concerns the first datagram only, such as its route.
			count = 1
			w.droppedCount++
		}
		w.pending = w.pending[count:]
	}
}
