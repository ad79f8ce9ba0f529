package packetsocket

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"nsfr/internal/platform/inherit"
	"nsfr/internal/platform/socketfilter"
)

const (
	// LLCHeaderSize is what an LLCConn adds to a payload, within the MTU.
	LLCHeaderSize = 3
	// SAPOSI is the service access point of IS-IS.
	SAPOSI = 0xfe

	unnumberedInformation = 0x03
	// maxLengthField is the largest payload that an 802.3 header can describe (IEEE 802.3 section 3.2.6).
	// A larger one has etherTypeJumboLLC instead (draft-ietf-isis-ext-eth).
	maxLengthField    = 1500
	etherTypeJumboLLC = 0x8870
	llcBufferSize     = 1 << 20
)

// LLCConn carries the unnumbered LLC frames (IEEE 802.2) of one service access point on one device,
// with a length field or the jumbo EtherType. Its methods are safe for concurrent use.
type LLCConn struct {
	// files has a socket for each framing.
	files []*os.File
	sap   uint8
}

// ListenLLC receives the frames for sap that are addressed to the device or to one of groups.
func ListenLLC(deviceIndex int, sap uint8, groups ...MAC) (*LLCConn, error) {
	filter := socketfilter.Program{
		{socketfilter.MatchPacketType(bpf.JumpGreaterOrEqual, unix.PACKET_OTHERHOST)},
		{socketfilter.MatchOtherDevice(deviceIndex)},
		{socketfilter.MatchFrame(HeaderSize, 2, bpf.JumpNotEqual, uint32(sap)<<8|uint32(sap))},
		{socketfilter.MatchFrame(HeaderSize+2, 1, bpf.JumpNotEqual, unnumberedInformation)},
	}
	configure := func(conn *Conn) error {
		err := unix.SetsockoptInt(conn.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, llcBufferSize)
		for _, group := range groups {
			membership := unix.PacketMreq{Ifindex: int32(deviceIndex), Type: unix.PACKET_MR_MULTICAST, Alen: uint16(len(group))}
			copy(membership.Address[:], group[:])
			err = errors.Join(err, unix.SetsockoptPacketMreq(conn.descriptor, unix.SOL_PACKET, unix.PACKET_ADD_MEMBERSHIP, &membership))
		}
		return errors.Join(err, filter.Attach(conn.descriptor))
	}
	c := &LLCConn{sap: sap}
	for _, etherType := range []uint16{unix.ETH_P_802_2, etherTypeJumboLLC} {
		conn, err := openConn(deviceIndex, etherType, configure)
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		c.files = append(c.files, os.NewFile(uintptr(conn.descriptor), "llc"))
	}
	return c, nil
}

// Serve calls handle for each frame until Close, one call at a time. payload has no LLC header and no
// padding, and is valid during the call. A device that goes down and comes up needs no new LLCConn.
func (c *LLCConn) Serve(handle func(source MAC, payload []byte)) {
	var mutex sync.Mutex
	var readers sync.WaitGroup
	for _, file := range c.files {
		readers.Go(func() {
			buffer := make([]byte, frameBufferSize)
			for {
				size, err := file.Read(buffer)
				if errors.Is(err, os.ErrClosed) {
					return
				}
				if payload, isValid := getLLCPayload(buffer[:size]); isValid {
					mutex.Lock()
					handle(MAC(buffer[sourceOffset:]), payload)
					mutex.Unlock()
				}
			}
		})
	}
	readers.Wait()
}

func getLLCPayload(frame []byte) (payload []byte, isValid bool) {
	if len(frame) < HeaderSize+LLCHeaderSize {
		return nil, false
	}
	length := int(binary.BigEndian.Uint16(frame[etherTypeOffset:]))
	if length == etherTypeJumboLLC {
		length = len(frame) - HeaderSize
	}
	if length < LLCHeaderSize || HeaderSize+length > len(frame) {
		return nil, false
	}
	return frame[HeaderSize+LLCHeaderSize : HeaderSize+length], true
}

// Send sends payload from the device's current MAC address. It fails instead of waiting for buffer space.
func (c *LLCConn) Send(destination MAC, payload []byte) error {
	header := Header{Destination: destination, EtherType: etherTypeJumboLLC}
	if length := LLCHeaderSize + len(payload); length <= maxLengthField {
		header.EtherType = uint16(length)
	}
	frame := append(append(make([]byte, HeaderSize), c.sap, c.sap, unnumberedInformation), payload...)
	raw, err := c.files[0].SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = sendFromDevice(int(descriptor), header, frame) })
	if err = errors.Join(controlErr, err); err != nil {
		return fmt.Errorf("send an LLC frame of %d bytes to %s: %w", len(frame), destination, err)
	}
	return nil
}

// sendFromDevice completes header with the address of the socket's device, and sends it at the start of frame.
func sendFromDevice(descriptor int, header Header, frame []byte) error {
	local, err := unix.Getsockname(descriptor)
	if err != nil {
		return err
	}
	copy(header.Source[:], local.(*unix.SockaddrLinklayer).Addr[:])
	header.encode(frame)
	_, err = unix.Write(descriptor, frame)
	return err
}

// Close ends Serve.
func (c *LLCConn) Close() (err error) {
	for _, file := range c.files {
		if raw, rawErr := file.SyscallConn(); rawErr == nil {
			_ = raw.Control(func(descriptor uintptr) { inherit.Withdraw(int(descriptor)) }) // It fails only after an earlier Close.
		}
		err = errors.Join(err, file.Close())
	}
	return err
}
