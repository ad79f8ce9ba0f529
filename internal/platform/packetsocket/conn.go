// Package packetsocket sends and receives Ethernet frames on AF_PACKET sockets. It needs
// CAP_NET_RAW in the network namespace, which a user namespace can grant.
//
// A Conn carries the IP packets of one device in batches, with one recvmmsg or sendmmsg call for
// each batch. The methods of Reader and Writer follow the rules of package fastpath. An LLCConn
// carries a protocol such as IS-IS, for ordinary goroutines.
//
// Each socket is bound to one EtherType. With ETH_P_ALL it would also get VLAN-tagged frames,
// without their tag, and those that an nftables ingress chain drops.
package packetsocket

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"nsfr/internal/platform/inherit"
	"nsfr/internal/platform/socketfilter"
)

// HeaderSize is the size of an Ethernet header.
const HeaderSize = 14

const sourceOffset, etherTypeOffset = 6, 12

// MAC is an Ethernet address.
type MAC [6]byte

// String returns a form such as "02:00:00:00:00:01".
func (m MAC) String() string { return net.HardwareAddr(m[:]).String() }

// Header is an Ethernet header. An EtherType of up to 1,500 is the length of the payload.
type Header struct {
	Destination, Source MAC
	EtherType           uint16
}

func (h Header) encode(frame []byte) {
	*(*MAC)(frame), *(*MAC)(frame[sourceOffset:]) = h.Destination, h.Source
	binary.BigEndian.PutUint16(frame[etherTypeOffset:], h.EtherType)
}

// Conn is a packet socket on one device. It must not be closed while a Reader or a Writer uses it.
type Conn struct {
	descriptor, deviceIndex int
}

// Listen returns a socket for a Reader. It gets the frames of etherType that are addressed to the
// MAC address of the device. Linux caps bufferSize, in bytes, at net.core.rmem_max.
func Listen(deviceIndex int, etherType uint16, bufferSize int) (*Conn, error) {
	return openConn(deviceIndex, etherType, func(c *Conn) error {
		return errors.Join(
			unix.SetsockoptInt(c.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, bufferSize),
			unix.SetsockoptInt(c.descriptor, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
			c.IgnoreDestinations(nil),
		)
	})
}

// OpenSender returns a socket for a Writer. Linux caps bufferSize, in bytes, at net.core.wmem_max.
func OpenSender(deviceIndex, bufferSize int) (*Conn, error) {
	return openConn(deviceIndex, 0, func(c *Conn) error {
		return unix.SetsockoptInt(c.descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, bufferSize)
	})
}

// openConn calls configure before the socket can receive a frame. With etherType 0 it never does.
// It prefers an inherited socket, which keeps its options.
func openConn(deviceIndex int, etherType uint16, configure func(*Conn) error) (*Conn, error) {
	name := fmt.Sprintf("packet %d %#04x", deviceIndex, etherType)
	if descriptor, isInherited := inherit.Take(name); isInherited {
		inherit.Offer(name, descriptor)
		return &Conn{descriptor, deviceIndex}, nil
	}
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open a packet socket, which needs CAP_NET_RAW: %w", err)
	}
	c := &Conn{descriptor, deviceIndex}
	if err = configure(c); err == nil {
		protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, etherType))
		err = unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: protocol, Ifindex: deviceIndex})
	}
	if err != nil {
		err = errors.Join(err, c.Close())
		return nil, fmt.Errorf("open a packet socket for EtherType %#04x on device %d: %w", etherType, deviceIndex, err)
	}
	inherit.Offer(name, descriptor)
	return c, nil
}

// IgnoreDestinations keeps the packets to addresses, which have the socket's family, out of its
// buffer if all conditions hold for them. It replaces the filter of an earlier call.
func (c *Conn) IgnoreDestinations(addresses []netip.Addr, conditions ...socketfilter.Condition) error {
	program := socketfilter.Program{
		{socketfilter.MatchPacketType(bpf.JumpNotEqual, unix.PACKET_HOST)},
		{socketfilter.MatchOtherDevice(c.deviceIndex)},
	}
	for _, address := range addresses {
		program = append(program, append(socketfilter.MatchDestination(address), conditions...))
	}
	return program.Attach(c.descriptor)
}

// GetDescriptor returns the socket's file descriptor.
func (c *Conn) GetDescriptor() int { return c.descriptor }

// TakeDropCount returns how many frames did not fit the receive buffer since the previous call.
func (c *Conn) TakeDropCount() uint64 {
	statistics, err := unix.GetsockoptTpacketStats(c.descriptor, unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err != nil {
		return 0
	}
	return uint64(statistics.Drops)
}

// Close implements io.Closer. It waits for an RCU grace period of the kernel, about 10 ms.
func (c *Conn) Close() error {
	inherit.Withdraw(c.descriptor)
	return os.NewSyscallError("close", unix.Close(c.descriptor))
}
