//go:build interop

package backbone

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/test/testbed"
)

// The packets of an IPv6 tunnel have a Tunnel Encapsulation Limit option (RFC 2473 section 4.1.1), as Linux's ip6tnl sends
// by default. The router's device merges them (GRO), and the card must restore them. SRv6 packets have the same layout.
func TestMergedTunnelPacketsWithExtensionHeaderArriveIntact(t *testing.T) {
	const protocolDestinationOptions = 60
	runMergedTunnelPackets(t, protocolDestinationOptions, []byte{protocolIPv6, 0, 4, 1, 4, 1, 1, 0}, tcpFlagACK)
}

func TestMergedTunnelPacketsWithExtensionHeaderArriveIntactControl(t *testing.T) {
	runMergedTunnelPackets(t, protocolIPv6, nil, tcpFlagACK)
}

// With Accurate ECN, the CWR flag is a bit of a counter, and stays set in consecutive segments. Recent kernels merge those.
func TestMergedSegmentsKeepTheirCWRFlag(t *testing.T) {
	runMergedTunnelPackets(t, protocolIPv6, nil, tcpFlagACK|tcpFlagCWR)
}

// ECE is another bit of that counter.
func TestMergedSegmentsKeepTheirCWRFlagControl(t *testing.T) {
	runMergedTunnelPackets(t, protocolIPv6, nil, tcpFlagACK|tcpFlagECE)
}

const (
	protocolIPv6 = 41

	tcpFlagACK, tcpFlagECE, tcpFlagCWR = 0x10, 0x40, 0x80
)

func runMergedTunnelPackets(t *testing.T, protocol int, extensionHeader []byte, tcpFlags byte) {
	t.Parallel()
	const packetCount, destination = 8, "2001:db8:f::2"
	e := connectEdgeNetwork(testbed.NewNamespace(t, "router"))
	e.neighbor.AddDefaultRoutes("2001:db8:f::1")
	// A veth device merges packets only if its peer has no TSO.
	// The timeout makes it wait for a burst, like a NIC that coalesces interrupts.
	setDeviceOffload(e.client, "lan", unix.ETHTOOL_STSO, 0)
	setDeviceOffload(e.router.Namespace, "lan", unix.ETHTOOL_SGRO, 1)
	e.router.Run("sh", "-c", "echo 20000000 > /sys/class/net/lan/gro_flush_timeout")
	router := testbed.StartRouter(e.router.Namespace, `as: 64500
router_id: 192.0.2.1
chassis: {card_count: 1}
interfaces:
  - {name: office, device: lan, ipv6: "2001:db8:1::1/64"}
  - {name: transit, device: wan, ipv6: "2001:db8:f::1/64"}
`)
	router.WaitUntilReady()
	e.client.WaitForPing(destination, destination)
	network := fmt.Sprint("ip6:", protocol)
	var receiver net.PacketConn
	testbed.RequireNoError(t, e.neighbor.Call(func() (err error) {
		receiver, err = net.ListenPacket(network, destination)
		return err
	}))
	defer receiver.Close()
	var sender net.Conn
	testbed.RequireNoError(t, e.client.Call(func() (err error) {
		sender, err = net.Dial(network, destination)
		return err
	}))
	defer sender.Close()
	var packets [][]byte
	for index := range packetCount {
		packets = append(packets, slices.Concat(extensionHeader, encodeTunneledSegment(index, tcpFlags)))
		_, err := sender.Write(packets[index])
		testbed.RequireNoError(t, err)
	}
	testbed.RequireNoError(t, receiver.SetDeadline(time.Now().Add(5*time.Second)))
	buffer := make([]byte, 2000)
	for index, expected := range packets {
		size, _, err := receiver.ReadFrom(buffer)
		testbed.RequireNoError(t, err)
		if headerSize := len(extensionHeader) + 60; !bytes.Equal(buffer[:size], expected) {
			t.Errorf("packet %d has the headers\n%x, expected\n%x", index, buffer[:headerSize], expected[:headerSize])
		}
	}
}

// encodeTunneledSegment returns the IPv6 packet with the TCP segment at index of one connection.
func encodeTunneledSegment(index int, tcpFlags byte) []byte {
	const protocolTCP, payloadSize, checksumOffset = 6, 1000, 16
	addresses := slices.Concat(net.ParseIP("2001:db8:a::1"), net.ParseIP("2001:db8:b::1"))
	segment := binary.BigEndian.AppendUint32([]byte{0x30, 0x39, 0, 80}, uint32(1+index*payloadSize))
	segment = append(segment, 0, 0, 0, 1, 0x50, tcpFlags, 0xff, 0xff, 0, 0, 0, 0)
	segment = append(segment, bytes.Repeat([]byte{byte(index)}, payloadSize)...)
	sum := protocolTCP + len(segment)
	for word := range slices.Chunk(slices.Concat(addresses, segment), 2) {
		sum += int(binary.BigEndian.Uint16(word))
	}
	binary.BigEndian.PutUint16(segment[checksumOffset:], ^uint16((sum-1)%0xffff+1))
	header := append(binary.BigEndian.AppendUint16([]byte{0x60, 0, 0, 0}, uint16(len(segment))), protocolTCP, 64)
	return slices.Concat(header, addresses, segment)
}

// setDeviceOffload is "ethtool --features" for the one feature that command sets.
func setDeviceOffload(n *testbed.Namespace, device string, command, value uint32) {
	request := struct {
		name [unix.IFNAMSIZ]byte
		data *[2]uint32
		_    [16]byte
	}{data: &[2]uint32{command, value}}
	copy(request.name[:], device)
	testbed.RequireNoError(n.T, n.Call(func() error {
		descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request)))
		if errno != 0 {
			err = errno
		}
		return errors.Join(err, unix.Close(descriptor))
	}))
}
