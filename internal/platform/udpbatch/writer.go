package udpbatch

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/mmsg"
)

const (
	// Segments fit a 1500-byte packet, and their total fits one UDP datagram.
	maxSegmentSize  = 1452
	maxSegmentCount = 44
	// payloadBufferSize exceeds the largest UDP datagram.
	payloadBufferSize = 64 << 10
)

// queuedDatagram has the socket noDescriptor once it is part of a message.
type queuedDatagram struct {
	socket       int
	destination  socketAddress
	payload      mmsg.Vector
	trafficClass uint8
}

// messageControls has room for a traffic class and a segment size.
type messageControls [2]controlMessage

// controlMessage is a control message with a value of up to 8 bytes.
type controlMessage struct {
	unix.Cmsghdr
	value [8]byte
}

const controlMessageSize = unsafe.Sizeof(controlMessage{})

// setHeader returns the message's value of size bytes.
func (c *controlMessage) setHeader(level, kind int32, size int) (value []byte) {
	c.Level, c.Type = level, kind
	c.SetLen(unix.CmsgLen(size))
	return c.value[:size]
}

// Writer queues datagrams and sends them with one system call for each socket,
// in order for each destination. It never blocks: like a router's interface, it
// drops what the kernel does not accept. It is not safe for concurrent use.
//
// Consecutive datagrams of one size and traffic class to one destination pass through the network
// stack as one message, which the kernel or the device splits at the end (UDP
// segmentation offload). The receiver sees ordinary datagrams.
type Writer struct {
	vector   messageVector
	controls []messageControls
	// The first queuedCount elements of queue refer to the first queuedSize bytes of payloads.
	queue                   []queuedDatagram
	payloads                []byte
	queuedCount, queuedSize int
	droppedCount            int
}

// NewWriter returns a Writer that queues up to capacity datagrams. Inlined, it
// could allocate on the caller's stack, to which an mmsg.Vector must not refer.
//
//go:noinline
func NewWriter(capacity int) *Writer {
	return &Writer{
		vector: newMessageVector(capacity), controls: make([]messageControls, capacity),
		queue: make([]queuedDatagram, capacity), payloads: make([]byte, payloadBufferSize),
	}
}

// Add queues a copy of payload to be sent from conn to destination, and sends
// the queue if that fills it. conn must not be closed while it has datagrams queued.
func (w *Writer) Add(conn *Conn, payload []byte, destination netip.AddrPort) {
	w.AddWithTrafficClass(conn, payload, destination, 0)
}

// AddWithTrafficClass is Add with the datagram's DSCP and ECN. 0 keeps Options.TrafficClass.
func (w *Writer) AddWithTrafficClass(conn *Conn, payload []byte, destination netip.AddrPort, trafficClass uint8) {
	socket := conn.GetDescriptor()
	if socket == noDescriptor || len(payload) >= payloadBufferSize {
		w.droppedCount++
		return
	}
	if w.queuedSize+len(payload) >= payloadBufferSize {
		w.sendQueue()
	}
	copied := w.payloads[w.queuedSize:][:len(payload)]
	w.queuedSize += copy(copied, payload)
	w.queue[w.queuedCount] = queuedDatagram{socket: socket, payload: mmsg.NewVector(copied), trafficClass: trafficClass}
	w.queue[w.queuedCount].destination.encode(destination)
	if w.queuedCount++; w.queuedCount == len(w.queue) {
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
	queue := w.queue[:w.queuedCount]
	for index := range queue {
		if socket := queue[index].socket; socket != noDescriptor {
			w.sendMessages(socket, w.buildMessages(socket, queue[index:]))
		}
	}
	w.queuedCount, w.queuedSize = 0, 0
}

// buildMessages turns the datagrams of socket into messages.
func (w *Writer) buildMessages(socket int, queue []queuedDatagram) []mmsg.Header {
	messageCount, datagramCount := 0, 0
	for index := range queue {
		if queue[index].socket == socket {
			datagramCount += w.buildMessage(messageCount, datagramCount, queue[index:])
			messageCount++
		}
	}
	return w.vector.headers[:messageCount]
}

// buildMessage builds a message from queue[0] and the datagrams that can be its
// further segments. They take the vector's buffers from firstBuffer on.
func (w *Writer) buildMessage(messageIndex, firstBuffer int, queue []queuedDatagram) (segmentCount int) {
	first := queue[0]
	size := first.payload.Length
	for index := range queue {
		datagram := &queue[index]
		if datagram.socket != first.socket || datagram.destination != first.destination {
			continue
		}
		if segmentCount > 0 && (datagram.payload.Length != size || datagram.trafficClass != first.trafficClass ||
			size == 0 || size > maxSegmentSize || segmentCount == maxSegmentCount) {
			break
		}
		w.vector.buffers[firstBuffer+segmentCount] = datagram.payload
		datagram.socket = noDescriptor
		segmentCount++
	}
	w.vector.addresses[messageIndex] = first.destination
	header := &w.vector.headers[messageIndex]
	header.Buffers = mmsg.NewVector(w.vector.buffers[firstBuffer:][:segmentCount])
	header.Control = w.controls[messageIndex].encode(&first, segmentCount)
	return segmentCount
}

// encode returns the control messages of segmentCount datagrams like first.
func (c *messageControls) encode(first *queuedDatagram, segmentCount int) mmsg.Vector {
	var count uintptr
	if first.trafficClass != 0 {
		level, kind := int32(unix.IPPROTO_IPV6), int32(unix.IPV6_TCLASS)
		if first.destination.Family == unix.AF_INET {
			level, kind = unix.IPPROTO_IP, unix.IP_TOS
		}
		binary.NativeEndian.PutUint32(c[count].setHeader(level, kind, 4), uint32(first.trafficClass))
		count++
	}
	if segmentCount > 1 {
		binary.NativeEndian.PutUint16(c[count].setHeader(unix.SOL_UDP, unix.UDP_SEGMENT, 2), uint16(first.payload.Length))
		count++
	}
	return mmsg.Vector{Base: uintptr(unsafe.Pointer(c)), Length: count * controlMessageSize}
}

func (w *Writer) sendMessages(socket int, messages []mmsg.Header) {
	for len(messages) > 0 {
		count, errno := mmsg.Transfer(unix.SYS_SENDMMSG, socket, messages)
		if errno != 0 {
			w.retryUnsegmented(socket, messages[:1]) // The error concerns the first message only.
		}
		messages = messages[max(count, 1):]
	}
}

// retryUnsegmented sends the segments of a refused message one by one, since its
// route may have a smaller MTU or no offload. A single datagram is dropped.
func (w *Writer) retryUnsegmented(socket int, refused []mmsg.Header) {
	segments := refused[0].Buffers
	if segments.Length == 1 {
		w.droppedCount++
		return
	}
	refused[0].Control.Length -= controlMessageSize // UDP_SEGMENT is the last control message.
	for index := range segments.Length {
		refused[0].Buffers = mmsg.Vector{Base: segments.Base + index*unsafe.Sizeof(segments), Length: 1}
		if _, errno := mmsg.Transfer(unix.SYS_SENDMMSG, socket, refused); errno != 0 {
			w.droppedCount++
		}
	}
}
