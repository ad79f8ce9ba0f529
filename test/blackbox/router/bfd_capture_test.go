//go:build blackbox

package router

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// capturedBFDPacket is an IPv4 BFD control packet, with the time at which the kernel saw it on the link.
// isPoll is set for both halves of a Poll sequence.
type capturedBFDPacket struct {
	time                       time.Time
	isFromDaemon, isUp, isPoll bool
	multiplier                 int
	transmitInterval           time.Duration
}

// startBFDCapture returns a function that returns the packets of the daemon's link since its previous call.
func (d *daemon) startBFDCapture() (takePackets func() []capturedBFDPacket) {
	requireSuccess := func(err error) {
		if err != nil {
			d.t.Fatalf("capture on %s: %v", d.name, err)
		}
	}
	device, err := net.InterfaceByName(d.name)
	requireSuccess(err)
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	requireSuccess(err)
	d.t.Cleanup(func() { unix.Close(socket) })
	requireSuccess(unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1))
	requireSuccess(unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 16<<20))
	allProtocols := binary.NativeEndian.Uint16([]byte{0, unix.ETH_P_ALL})
	requireSuccess(unix.Bind(socket, &unix.SockaddrLinklayer{Protocol: allProtocols, Ifindex: device.Index}))
	return func() (packets []capturedBFDPacket) {
		data, control := make([]byte, 128), make([]byte, 64)
		for {
			size, controlSize, _, _, err := unix.Recvmsg(socket, data, control, 0)
			if errors.Is(err, unix.EAGAIN) {
				return packets
			}
			requireSuccess(err)
			if size < 52 || data[0] != 0x45 || data[9] != unix.IPPROTO_UDP || binary.BigEndian.Uint16(data[22:]) != 3784 {
				continue
			}
			messages, err := unix.ParseSocketControlMessage(control[:controlSize])
			requireSuccess(err)
			bfd := data[28:]
			packets = append(packets, capturedBFDPacket{
				time:         time.Unix((*unix.Timespec)(unsafe.Pointer(&messages[0].Data[0])).Unix()),
				isFromDaemon: netip.AddrFrom4([4]byte(data[12:16])) == d.peerIPv4, isUp: bfd[1]>>6 == 3, isPoll: bfd[1]&0x30 != 0,
				multiplier: int(bfd[2]), transmitInterval: time.Duration(binary.BigEndian.Uint32(bfd[12:])) * time.Microsecond,
			})
		}
	}
}

// hasDaemonTimedOut reports whether the router was the first to leave the state Up, after the daemon had been silent for
// the whole detection time of one of its packets outside a Poll sequence. RFC 5880 section 6.8.4 then requires the failure.
func hasDaemonTimedOut(packets []capturedBFDPacket, receiveInterval time.Duration) bool {
	downIndex := slices.IndexFunc(packets, func(packet capturedBFDPacket) bool { return !packet.isUp })
	if downIndex < 0 || packets[downIndex].isFromDaemon {
		return false
	}
	nextTime, lastUpTime := packets[downIndex].time, time.Time{}
	for _, packet := range slices.Backward(packets[:downIndex]) {
		if !packet.isFromDaemon {
			lastUpTime = cmp.Or(lastUpTime, packet.time)
			continue
		}
		if nextTime.Before(lastUpTime) {
			return false // The router has outlasted every earlier silence.
		}
		detectionTime := time.Duration(packet.multiplier) * max(packet.transmitInterval, receiveInterval)
		if !packet.isPoll && nextTime.Sub(packet.time) >= detectionTime {
			return true
		}
		nextTime = packet.time
	}
	return false
}

func TestOnlyASilenceOfTheDaemonExplainsABFDFailure(t *testing.T) {
	const interval = 15 * time.Millisecond
	newPacket := func(milliseconds int64, isFromDaemon, isUp, isPoll bool) capturedBFDPacket {
		return capturedBFDPacket{time.UnixMilli(milliseconds), isFromDaemon, isUp, isPoll, 3, interval}
	}
	regular, poll := newPacket(0, true, true, false), newPacket(0, true, true, true)
	for name, test := range map[string]struct {
		packets  []capturedBFDPacket
		expected bool
	}{
		"silence":            {[]capturedBFDPacket{regular, newPacket(45, false, false, false)}, true},
		"early failure":      {[]capturedBFDPacket{regular, newPacket(44, false, false, false)}, false},
		"silence after Poll": {[]capturedBFDPacket{poll, newPacket(45, false, false, false)}, false},
		"ignored packet":     {[]capturedBFDPacket{regular, newPacket(20, true, true, false), newPacket(45, false, false, false)}, false},
		"outlasted silence": {
			[]capturedBFDPacket{
				regular, newPacket(60, true, true, false), newPacket(65, false, true, false), newPacket(70, false, false, false),
			},
			false,
		},
		"failure at the peer": {[]capturedBFDPacket{regular, newPacket(45, true, false, false)}, false},
	} {
		assertEqual(t, name, hasDaemonTimedOut(test.packets, interval), test.expected)
	}
}
