package udpbatch

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/mmsg"
)

// controlSize holds the three control messages that Options can request.
const controlSize = 80

// Message is a received datagram.
type Message struct {
	// Payload is the start of the Reader's buffer with the same index. It is
	// empty if the datagram was larger than that buffer, unless Reader.Truncates is set.
	Payload []byte
	// Source is the sender's endpoint.
	Source netip.AddrPort
	// TTL is the TTL or hop limit on arrival. It needs Options.Metadata.
	TTL int
	// ReceivedAt is the wall-clock time at which the kernel got the datagram.
	// It needs Options.Metadata.
	ReceivedAt time.Time
	// TrafficClass holds DSCP and ECN. It needs Options.ReceivesTrafficClass.
	TrafficClass uint8
}

// Reader receives batches of datagrams. It is not safe for concurrent use.
type Reader struct {
	// Truncates returns the start of a datagram that is larger than its buffer.
	Truncates bool

	vector   messageVector
	buffers  [][]byte
	controls [][controlSize]byte
	messages []Message

	// The callbacks of syscall.RawConn are bound once, because a closure for
	// each call would allocate. They read conn and set count, errno and err.
	receiveCallback, watchCallback func(socket uintptr)
	waitCallback                   func(uintptr) bool
	conn                           *Conn
	count                          int
	errno                          unix.Errno
	err                            error
}

// AllocateBuffers returns count buffers of size bytes each, in one allocation.
func AllocateBuffers(count, size int) [][]byte {
	return slices.Collect(slices.Chunk(make([]byte, count*size), size))
}

// NewReader returns a Reader that receives up to len(buffers) datagrams at a
// time, datagram i into buffers[i]. There must be at least one buffer.
func NewReader(buffers [][]byte) *Reader {
	r := &Reader{
		vector:   newMessageVector(len(buffers)),
		buffers:  buffers,
		controls: make([][controlSize]byte, len(buffers)),
		messages: make([]Message, len(buffers)),
	}
	for index, buffer := range buffers {
		r.vector.buffers[index] = mmsg.NewVector(buffer)
		r.vector.headers[index].Control = mmsg.NewVector(r.controls[index][:])
	}
	r.receiveCallback, r.watchCallback = r.receive, r.receiveAndWatch
	r.waitCallback = func(uintptr) (isDone bool) {
		r.err = r.conn.socket.raw.Control(r.watchCallback)
		return r.err != nil || r.errno != unix.EAGAIN || !r.conn.watch.isEnabled
	}
	return r
}

func (r *Reader) receive(socket uintptr) {
	for index := range r.count {
		// The kernel has replaced both capacities with the sizes that it used.
		r.vector.headers[index].AddressSize, r.vector.headers[index].Control.Length = socketAddressSize, controlSize
	}
	r.count, r.errno = mmsg.Transfer(unix.SYS_RECVMMSG, int(socket), r.vector.headers)
	if r.errno != 0 && r.errno != unix.EAGAIN { // The call has returned a pending ICMP error.
		r.count, r.errno = mmsg.Transfer(unix.SYS_RECVMMSG, int(socket), r.vector.headers)
	}
}

// Receive reads the datagrams that are queued on conn, without waiting, and
// returns their number. Unlike TryRead, it must not overlap with conn.Close.
func (r *Reader) Receive(conn *Conn) int {
	r.receive(uintptr(conn.GetDescriptor()))
	return r.count
}

// GetMessage returns the datagram at index of the latest batch.
func (r *Reader) GetMessage(index int) Message {
	header := &r.vector.headers[index]
	message := Message{Payload: r.buffers[index][:0], Source: r.vector.addresses[index].decode()}
	if header.Flags&unix.MSG_TRUNC == 0 || r.Truncates {
		message.Payload = message.Payload[:header.Length]
	}
	message.TTL, message.ReceivedAt, message.TrafficClass = parseMetadata(r.controls[index][:header.Control.Length])
	return message
}

// receiveAndWatch watches the socket only while it has no backlog.
func (r *Reader) receiveAndWatch(socket uintptr) {
	if r.receive(socket); r.errno == unix.EAGAIN {
		r.conn.watch.setEnabled(int(socket), true)
	} else if r.count >= backlogCount {
		r.conn.watch.setEnabled(int(socket), false)
	}
}

// Read waits for datagrams on conn and returns those that are queued. They are
// valid until the next read. The only errors are net.ErrClosed and
// os.ErrDeadlineExceeded: a transient kernel error gives an empty batch.
func (r *Reader) Read(conn *Conn) ([]Message, error) {
	r.conn = conn
	err := conn.watch.raw.Read(r.waitCallback)
	return r.collectMessages(cmp.Or(err, r.err))
}

// TryRead is like Read, but returns an empty batch instead of waiting, and
// ignores the read deadline.
func (r *Reader) TryRead(conn *Conn) ([]Message, error) {
	return r.collectMessages(conn.socket.raw.Control(r.receiveCallback))
}

func (r *Reader) collectMessages(err error) ([]Message, error) {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, os.ErrDeadlineExceeded
	}
	if err != nil {
		return nil, net.ErrClosed
	}
	for index := range r.count {
		r.messages[index] = r.GetMessage(index)
	}
	return r.messages[:r.count], nil
}

func parseMetadata(control []byte) (ttl int, receivedAt time.Time, trafficClass uint8) {
	for len(control) > unix.CmsgLen(0) {
		header, data := (*unix.Cmsghdr)(unsafe.Pointer(&control[0])), control[unix.CmsgLen(0):]
		switch {
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS:
			receivedAt = time.Unix((*unix.Timespec)(unsafe.Pointer(&data[0])).Unix())
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_TTL,
			header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_HOPLIMIT:
			ttl = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_TOS:
			trafficClass = data[0]
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_TCLASS:
			trafficClass = uint8(binary.NativeEndian.Uint32(data))
		}
		control = control[min(unix.CmsgSpace(int(header.Len)-unix.CmsgLen(0)), len(control)):]
	}
	return ttl, receivedAt, trafficClass
}
