package packetsocket

import (
	"encoding/binary"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/mmsg"
)

const (
	// offloadHeaderSize is that of struct virtio_net_hdr, which precedes each received frame.
	offloadHeaderSize = 10
	// frameBufferSize holds the largest packet that the kernel has merged or not yet segmented. It
	// is an odd number of cache lines, so that the buffers of a batch start in different cache sets.
	frameBufferSize = 64<<10 + 64
	// sendBufferSize exceeds the largest frame.
	sendBufferSize = 128 << 10
)

// Offload is the work that a virtual device, or receive offload, has left undone in a packet.
type Offload struct {
	// ChecksumStart is 0, or the offset in the packet of the header whose checksum covers only the
	// pseudo-header. That checksum is ChecksumOffset bytes further.
	ChecksumStart, ChecksumOffset int
	// SegmentSize is 0, or the payload size of the TCP or UDP packets that this one stands for.
	SegmentSize int
	// IsUDP tells which of the two.
	IsUDP bool
	// HasClassicECN is set if the TCP flag CWR belongs only to the first of them.
	HasClassicECN bool
}

// Frame is a received frame.
type Frame struct {
	Source MAC
	// Payload is valid until the next Receive. It is empty if the frame was too large.
	Payload []byte
	Offload Offload
}

// Reader receives batches of frames. It is not safe for concurrent use.
type Reader struct {
	headers []mmsg.Header
	vectors []mmsg.Vector
	memory  []byte
}

// NewReader returns a Reader that receives up to capacity frames at a time.
//
//go:noinline
func NewReader(capacity int) *Reader {
	r := &Reader{make([]mmsg.Header, capacity), make([]mmsg.Vector, capacity), make([]byte, capacity*frameBufferSize)}
	for index := range capacity {
		r.vectors[index] = mmsg.NewVector(r.memory[index*frameBufferSize:][:frameBufferSize])
		r.headers[index].Buffers = mmsg.NewVector(r.vectors[index:][:1])
	}
	return r
}

// Receive reads the frames that are queued on conn, a result of Listen, without waiting, and returns
// their number. An error, such as that of a device that went down, gives 0 and is cleared.
func (r *Reader) Receive(conn *Conn) int {
	count, _ := mmsg.Transfer(unix.SYS_RECVMMSG, conn.descriptor, r.headers)
	return count
}

// GetFrame returns the frame at index of the latest batch.
func (r *Reader) GetFrame(index int) Frame {
	header := &r.headers[index]
	if header.Flags&unix.MSG_TRUNC != 0 || header.Length < offloadHeaderSize+HeaderSize {
		return Frame{}
	}
	data := r.memory[index*frameBufferSize:][:header.Length]
	return Frame{MAC(data[offloadHeaderSize+sourceOffset:]), data[offloadHeaderSize+HeaderSize:], decodeOffload(data)}
}

// decodeOffload reads flags (1), gso_type (1), hdr_len (2), gso_size (2), csum_start (2) and csum_offset (2).
func decodeOffload(header []byte) (offload Offload) {
	if header[0]&unix.VIRTIO_NET_HDR_F_NEEDS_CSUM != 0 {
		offload.ChecksumStart = int(binary.NativeEndian.Uint16(header[6:])) - HeaderSize
		offload.ChecksumOffset = int(binary.NativeEndian.Uint16(header[8:]))
	}
	if header[1] != unix.VIRTIO_NET_HDR_GSO_NONE {
		offload.SegmentSize = int(binary.NativeEndian.Uint16(header[4:]))
		offload.HasClassicECN = header[1]&unix.VIRTIO_NET_HDR_GSO_ECN != 0
		offload.IsUDP = header[1] == unix.VIRTIO_NET_HDR_GSO_UDP_L4
	}
	return offload
}

// noDescriptor marks a queued frame that has been sent.
const noDescriptor = -1

// Writer queues frames and sends them in order, with one system call for each socket. It never
// blocks, and drops what the kernel does not accept. It is not safe for concurrent use.
type Writer struct {
	headers []mmsg.Header
	// The first queuedCount elements of vectors and descriptors refer to the first queuedSize bytes of memory.
	vectors                 []mmsg.Vector
	descriptors             []int
	memory                  []byte
	queuedCount, queuedSize int
	droppedCount            int
}

// NewWriter returns a Writer that queues up to capacity frames.
//
//go:noinline
func NewWriter(capacity int) *Writer {
	return &Writer{
		headers: make([]mmsg.Header, capacity), vectors: make([]mmsg.Vector, capacity),
		descriptors: make([]int, capacity), memory: make([]byte, sendBufferSize),
	}
}

// Add queues a frame for conn, a result of OpenSender, and returns its payload of size bytes.
// The caller fills that in before its next call of any method.
func (w *Writer) Add(conn *Conn, header Header, size int) (payload []byte) {
	if w.queuedCount == len(w.vectors) || w.queuedSize+HeaderSize+size > len(w.memory) {
		w.sendQueue()
	}
	frame := w.memory[w.queuedSize:][:HeaderSize+size]
	header.encode(frame)
	w.vectors[w.queuedCount], w.descriptors[w.queuedCount] = mmsg.NewVector(frame), conn.descriptor
	w.queuedCount, w.queuedSize = w.queuedCount+1, w.queuedSize+len(frame)
	return frame[HeaderSize:]
}

// Flush sends the queue. It returns how many frames the kernel has refused since the previous Flush.
func (w *Writer) Flush() (droppedCount int) {
	w.sendQueue()
	droppedCount, w.droppedCount = w.droppedCount, 0
	return droppedCount
}

func (w *Writer) sendQueue() {
	for first := range w.queuedCount {
		descriptor, count := w.descriptors[first], 0
		for index := first; descriptor != noDescriptor && index < w.queuedCount; index++ {
			if w.descriptors[index] == descriptor {
				w.headers[count].Buffers, w.descriptors[index] = mmsg.NewVector(w.vectors[index:][:1]), noDescriptor
				count++
			}
		}
		for headers := w.headers[:count]; len(headers) > 0; {
			sentCount, errno := mmsg.Transfer(unix.SYS_SENDMMSG, descriptor, headers)
			if errno != 0 {
				w.droppedCount++ // The error concerns the first frame only.
			}
			headers = headers[max(sentCount, 1):]
		}
	}
	w.queuedCount, w.queuedSize = 0, 0
}
