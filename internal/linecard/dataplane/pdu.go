package dataplane

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/wire/isis"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
)

// IS-IS PDUs share the socket of a GRE port with its packets. The fast path passes them to the slow path through
// a socket pair, with the port's ID instead of the GRE flags. The pair drops what the slow path does not read in time.

// pduBufferSize holds a few bursts of LSPs from every port.
const pduBufferSize = 1 << 20

// pduChannel is open from ServePDUs to Close.
type pduChannel struct {
	// writer is a descriptor plus 1, or 0.
	writer atomic.Int32
	// The plane's mutex guards these two.
	files    []*os.File
	isClosed bool
}

func isPDU(datagram []byte) bool {
	return len(datagram) >= packet.GREHeaderSize && binary.BigEndian.Uint32(datagram) == isis.GREProtocolType
}

// passPDU runs in the fast path.
func (f *forwarder) passPDU(port route.PortID, datagram []byte) {
	writer := f.plane.pdus.writer.Load()
	if writer == 0 {
		f.countDrop(dropMalformed)
		return
	}
	binary.BigEndian.PutUint16(datagram, uint16(port))
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(writer-1), uintptr(unsafe.Pointer(&datagram[0])), uintptr(len(datagram)))
	if errno != 0 {
		f.countDrop(dropSendFailed)
	}
}

// ServePDUs calls handle with each IS-IS PDU of a GRE port until Close. pdu is valid during the call.
// It may be called once.
func (p *Plane) ServePDUs(handle func(port route.PortID, pdu []byte)) error {
	reader, err := p.openPDUChannel()
	if err != nil {
		return fmt.Errorf("open the socket pair for IS-IS: %w", err)
	}
	buffer := make([]byte, bufferSize)
	for {
		size, err := reader.Read(buffer)
		if err != nil {
			return err
		}
		handle(route.PortID(binary.BigEndian.Uint16(buffer)), buffer[packet.GREHeaderSize:size])
	}
}

func (p *Plane) openPDUChannel() (reader *os.File, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pdus.isClosed {
		return nil, os.ErrClosed
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	p.pdus.files = []*os.File{os.NewFile(uintptr(pair[0]), "pdu"), os.NewFile(uintptr(pair[1]), "pdu")}
	p.pdus.writer.Store(int32(pair[1]) + 1)
	return p.pdus.files[0], unix.SetsockoptInt(pair[1], unix.SOL_SOCKET, unix.SO_SNDBUF, pduBufferSize)
}

// close requires the plane's mutex, and that forwarding has no port.
func (c *pduChannel) close() {
	c.isClosed = true
	c.writer.Store(0)
	for _, file := range c.files {
		_ = file.Close() // It has no output to lose.
	}
}

// SendPDU sends an IS-IS PDU on one of this card's GRE ports. It fails instead of waiting for buffer space.
func (p *Plane) SendPDU(id route.PortID, pdu []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	port := p.localPorts[id]
	if port == nil || port.socket == nil {
		return fmt.Errorf("port %d has no GRE socket", id)
	}
	datagram := append(binary.BigEndian.AppendUint32(nil, isis.GREProtocolType), pdu...)
	return unix.Sendto(port.socket.conn.GetDescriptor(), datagram, unix.MSG_DONTWAIT, toSocketAddress(port.transport.Remote))
}

// toSocketAddress omits the zone, since a socket with a link-local peer is bound to its device.
func toSocketAddress(endpoint netip.AddrPort) unix.Sockaddr {
	if endpoint.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: endpoint.Addr().As4(), Port: int(endpoint.Port())}
	}
	return &unix.SockaddrInet6{Addr: endpoint.Addr().As16(), Port: int(endpoint.Port())}
}
