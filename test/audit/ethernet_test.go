//go:build audit

package audit

import (
	"encoding/binary"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const (
	ethernetHeaderSize             = 14
	etherTypeIPv4, etherTypeIPv6   = 0x0800, 0x86dd
	ipv4HeaderSize, ipv6HeaderSize = 20, 40
	maxFrameSize                   = 1514
)

var acceptFrame, rejectFrame = bpf.RetConstant{Val: maxFrameSize}, bpf.RetConstant{}

// probeFilter passes the probes that have the device's MAC address as their destination.
var probeFilter = []bpf.Instruction{
	bpf.LoadExtension{Num: bpf.ExtType},
	bpf.JumpIf{Val: unix.PACKET_HOST, SkipFalse: 8},
	bpf.LoadAbsolute{Off: 12, Size: 2},
	bpf.JumpIf{Val: etherTypeIPv4, SkipFalse: 2},
	bpf.LoadAbsolute{Off: ethernetHeaderSize + 9, Size: 1},
	bpf.Jump{Skip: 2},
	bpf.JumpIf{Val: etherTypeIPv6, SkipFalse: 3},
	bpf.LoadAbsolute{Off: ethernetHeaderSize + 6, Size: 1},
	bpf.JumpIf{Val: probeProtocol, SkipFalse: 1},
	acceptFrame,
	rejectFrame,
}

// getMACAddress returns the address of host 1 (the router) or 2 (the neighbor).
func getMACAddress(neighbor int, host byte) net.HardwareAddr {
	return net.HardwareAddr{2, 0, 0, 0, byte(neighbor), host}
}

// ethernetSocket is a packet socket on one device.
type ethernetSocket struct {
	raw     syscall.RawConn
	data    [maxFrameSize]byte
	control [128]byte
	// sendMutex guards frame and sendControl. frame starts with the two MAC addresses.
	sendMutex   sync.Mutex
	frame       []byte
	sendControl [256]byte
}

// openEthernetSocket receives the incoming frames that filter passes. The device is in the calling thread's namespace.
func openEthernetSocket(t *testing.T, deviceName string, filter []bpf.Instruction) *ethernetSocket {
	device, err := net.InterfaceByName(deviceName)
	requireNoError(t, err)
	assembled, err := bpf.Assemble(filter)
	requireNoError(t, err)
	var program []unix.SockFilter
	for _, instruction := range assembled {
		program = append(program, unix.SockFilter{Code: instruction.Op, Jt: instruction.Jt, Jf: instruction.Jf, K: instruction.K})
	}
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	requireNoError(t, err)
	attached := &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
	requireNoError(t, unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, attached))
	requireNoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 4<<20))
	requireNoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1))
	requireNoError(t, unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_IGNORE_OUTGOING, 1))
	allProtocols := binary.NativeEndian.Uint16([]byte{0, unix.ETH_P_ALL})
	requireNoError(t, unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: allProtocols, Ifindex: device.Index}))
	file := os.NewFile(uintptr(descriptor), deviceName)
	t.Cleanup(func() { file.Close() })
	raw, err := file.SyscallConn()
	requireNoError(t, err)
	return &ethernetSocket{raw: raw}
}

func (s *ethernetSocket) sendPacket(packet []byte) { s.sendTimedPacket(packet) }

// sendTimedPacket is like that of udpSocket. The GRE header ends with the EtherType.
func (s *ethernetSocket) sendTimedPacket(packet []byte) time.Duration {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.frame = append(s.frame[:ethernetHeaderSize-2], packet[min(2, len(packet)):]...)
	sendTime := getTime()
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.Sendmsg(int(descriptor), s.frame, timestampRequest, nil, 0) // The record shows an error as loss.
		sendTime = max(sendTime, readSendTime(descriptor, s.sendControl[:]))
	})
	return sendTime
}

// receiveFrame outlasts the time in which its device is down.
func (s *ethernetSocket) receiveFrame() (frame []byte, arrival time.Duration, err error) {
	err = s.raw.Read(func(descriptor uintptr) bool {
		for {
			size, _, _, _, err := unix.Recvmsg(int(descriptor), s.data[:], s.control[:], 0)
			if err == nil {
				frame = s.data[:size]
			}
			if err == nil || err == unix.EAGAIN {
				return err == nil
			}
		}
	})
	return frame, decodeTimestamp(s.control[:]), err
}

func (s *ethernetSocket) receivePacket() (packet []byte, arrival time.Duration, err error) {
	frame, arrival, err := s.receiveFrame()
	if err != nil {
		return nil, 0, err
	}
	return trimProbe(frame)[ethernetHeaderSize-4:], arrival, nil
}

// trimProbe removes the padding of a frame that holds a probe.
func trimProbe(frame []byte) []byte {
	if binary.BigEndian.Uint16(frame[12:]) == etherTypeIPv4 {
		return frame[:ethernetHeaderSize+ipv4HeaderSize+probePayloadSize]
	}
	return frame
}
