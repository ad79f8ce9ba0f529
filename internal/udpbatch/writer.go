package udpbatch

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Segments fit a 1500-byte packet, and their total fits one UDP datagram.
const (
	maxSegmentSize  = 1452
	maxSegmentCount = 44
)

// queuedDatagram has a nil conn once it is part of a message.
type queuedDatagram struct {
	conn        *Conn
	payload     []byte
	destination netip.AddrPort
}

// segmentControl is the control message UDP_SEGMENT.
type segmentControl struct {
	unix.Cmsghdr
	segmentSize uint16
}

// Writer queues datagrams and sends them with one system call for each socket,
// in order for each destination. It never blocks: like a router's interface, it
// drops what the kernel does not accept. It is not safe for concurrent use.
//
// Consecutive datagrams of one size to one destination pass through the network
// stack as one message, which the kernel or the device splits at the end (UDP
// segmentation offload). The receiver sees ordinary datagrams.
type Writer struct {
	vector       messageVector
	controls     []segmentControl
	queue        []queuedDatagram
	droppedCount int

	// sendCallback sends pending. It is bound once so that Flush does not allocate.
	sendCallback func(socket uintptr)
	pending      []messageHeader
}

// NewWriter returns a Writer that queues up to capacity datagrams.
func NewWriter(capacity int) *Writer {
	w := &Writer{vector: newMessageVector(capacity), controls: make([]segmentControl, capacity), queue: make([]queuedDatagram, 0, capacity)}
	w.sendCallback = func(socket uintptr) { w.sendMessages(socket, w.pending) }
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
	for index := range w.queue {
		if conn := w.queue[index].conn; conn != nil {
			datagramCount := w.buildPending(conn, w.queue[index:])
			if conn.socket.raw.Control(w.sendCallback) != nil {
				w.droppedCount += datagramCount
			}
		}
	}
	w.queue = w.queue[:0]
}

// buildPending turns the datagrams of conn into messages.
func (w *Writer) buildPending(conn *Conn, queue []queuedDatagram) (datagramCount int) {
	messageCount := 0
	for index := range queue {
		if queue[index].conn == conn {
			datagramCount += w.buildMessage(messageCount, datagramCount, queue[index:])
			messageCount++
		}
	}
	w.pending = w.vector.headers[:messageCount]
	return datagramCount
}

// buildMessage builds a message from queue[0] and the datagrams that can be its
// further segments. They take the vector's buffers from firstBuffer on.
func (w *Writer) buildMessage(messageIndex, firstBuffer int, queue []queuedDatagram) (segmentCount int) {
	first := queue[0]
	size := len(first.payload)
	for index := range queue {
		datagram := &queue[index]
		if datagram.conn != first.conn || datagram.destination != first.destination {
			continue
		}
		if segmentCount > 0 && (len(datagram.payload) != size || size == 0 || size > maxSegmentSize || segmentCount == maxSegmentCount) {
			break
		}
		w.vector.setBuffer(firstBuffer+segmentCount, datagram.payload)
		datagram.conn = nil
		segmentCount++
	}
	w.vector.addresses[messageIndex].encode(first.destination)
	header := &w.vector.headers[messageIndex]
	header.setBuffers(w.vector.buffers[firstBuffer:][:segmentCount])
	if segmentCount > 1 {
		header.setSegmentSize(&w.controls[messageIndex], size)
	}
	return segmentCount
}

// setBuffers makes the message one datagram that consists of buffers.
func (h *messageHeader) setBuffers(buffers []unix.Iovec) {
	h.Iov = &buffers[0]
	h.SetIovlen(len(buffers))
	h.SetControllen(0)
}

func (h *messageHeader) setSegmentSize(control *segmentControl, size int) {
	*control = segmentControl{unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}, uint16(size)}
	control.SetLen(unix.CmsgLen(int(unsafe.Sizeof(control.segmentSize))))
	h.Control = (*byte)(unsafe.Pointer(control))
	h.SetControllen(int(unsafe.Sizeof(*control)))
}

func (w *Writer) sendMessages(socket uintptr, messages []messageHeader) {
	for len(messages) > 0 {
		count, errno := transferMessages(unix.SYS_SENDMMSG, socket, messages)
		if errno != 0 {
			w.retryUnsegmented(socket, messages[:1]) // The error concerns the first message only.
		}
		messages = messages[max(count, 1):]
	}
}

// retryUnsegmented sends the segments of a refused message one by one, since its
// route may have a smaller MTU or no offload. A single datagram is dropped.
func (w *Writer) retryUnsegmented(socket uintptr, refused []messageHeader) {
	segments := unsafe.Slice(refused[0].Iov, refused[0].Iovlen)
	if len(segments) == 1 {
		w.droppedCount++
		return
	}
	for index := range segments {
		refused[0].setBuffers(segments[index : index+1])
		w.sendMessages(socket, refused)
	}
}
