//go:build audit

package audit

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The port numbers match testdata/router.yaml.
const (
	bgpPort    = 10179
	apiPort    = 11800
	bfdPort    = 13784
	packetPort = 14754
	cardCount  = 8
)

// standardPorts has the port numbers of an Ethernet link.
var standardPorts = map[int]uint16{bgpPort: 179, bfdPort: 3784}

// network is the loopback /24 of this process, so that audits can run side by side.
var network = fmt.Sprintf("127.251.%d", os.Getpid()%256)

func getEndpoint(host, port int) netip.AddrPort {
	return netip.MustParseAddrPort(fmt.Sprintf("%s.%d:%d", network, host, port))
}

func getCardEndpoint(neighbor, port int) netip.AddrPort {
	if *isBackbone {
		return netip.AddrPortFrom(getLinkAddress(ipv4, neighbor, 1), standardPorts[port])
	}
	return getEndpoint(1+getCard(neighbor), port)
}

func getNeighborEndpoint(neighbor, port int) netip.AddrPort {
	if *isBackbone {
		return netip.AddrPortFrom(getLinkAddress(ipv4, neighbor, 2), standardPorts[port])
	}
	return getEndpoint(100+neighbor, port)
}

// neighborLink has the sockets of one neighbor.
type neighborLink struct {
	namespace              *namespace
	listener               net.Listener
	bfdSender, bfdReceiver *udpSocket
	packets                packetSocket
}

// packetSocket carries IP packets behind a GRE header.
type packetSocket interface {
	sendPacket(packet []byte)
	sendTimedPacket(packet []byte) time.Duration
	receivePacket() (packet []byte, arrival time.Duration, err error)
}

func openTunnelLink(t *testing.T, neighbor int) neighborLink {
	bfd := listenUDP(t, getNeighborEndpoint(neighbor, bfdPort), getCardEndpoint(neighbor, bfdPort))
	packets := listenUDP(t, getNeighborEndpoint(neighbor, packetPort), getCardEndpoint(neighbor, packetPort))
	return neighborLink{nil, listenTCP(t, getNeighborEndpoint(neighbor, bgpPort)), bfd, bfd, packets}
}

func listenTCP(t *testing.T, local netip.AddrPort) net.Listener {
	listener, err := net.Listen("tcp", local.String())
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// lowerThreadPriority gives the calling goroutine a thread of its own, at a
// priority that cannot delay probes or BFD.
func lowerThreadPriority() {
	runtime.LockOSThread()
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), 15) // It fails only if the priority is lower already.
}

// busyCores bounds the runnable speaker threads. With more, one that is preempted
// inside a runtime lock waits so long for a core that BFD times out.
var busyCores = make(chan struct{}, max(1, runtime.NumCPU()-1))

func acquireCore() { busyCores <- struct{}{} }
func releaseCore() { <-busyCores }

// udpSocket is a neighbor's end of a link.
type udpSocket struct {
	*net.UDPConn
	card          netip.AddrPort
	data, control [128]byte
	raw           syscall.RawConn
	// sendMutex guards sendControl, and keeps at most one timestamp in the error queue.
	sendMutex   sync.Mutex
	sendControl [256]byte
}

// timestampRequest is the control message that requests a packet's transmit timestamp.
var timestampRequest = func() []byte {
	message := make([]byte, unix.CmsgSpace(4))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&message[0]))
	header.Level, header.Type = unix.SOL_SOCKET, unix.SO_TIMESTAMPING
	header.SetLen(unix.CmsgLen(4))
	binary.NativeEndian.PutUint32(message[unix.CmsgLen(0):], unix.SOF_TIMESTAMPING_TX_SOFTWARE)
	return message
}()

func listenUDP(t *testing.T, local, card netip.AddrPort) *udpSocket {
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(local))
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	requireNoError(t, connection.SetReadBuffer(4<<20))
	raw, err := connection.SyscallConn()
	requireNoError(t, err)
	requireNoError(t, raw.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_TIMESTAMPNS, 1)
	}))
	requireNoError(t, err)
	return &udpSocket{UDPConn: connection, card: card, raw: raw}
}

// sendPacket ignores errors, which the record shows as loss.
func (s *udpSocket) sendPacket(packet []byte) { _, _ = s.WriteToUDPAddrPort(packet, s.card) }

// sendTimedPacket returns the time at which the kernel transmitted packet, which excludes
// this process's scheduling delay. Without a timestamp it returns an earlier time.
func (s *udpSocket) sendTimedPacket(packet []byte) time.Duration {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	sendTime := getTime()
	_, _, _ = s.WriteMsgUDPAddrPort(packet, timestampRequest, s.card) // The record shows an error as loss.
	_ = s.raw.Control(func(descriptor uintptr) { sendTime = max(sendTime, readSendTime(descriptor, s.sendControl[:])) })
	return sendTime
}

// readSendTime returns the transmit timestamp in the socket's error queue, or 0.
func readSendTime(descriptor uintptr, control []byte) time.Duration {
	if _, _, _, _, err := unix.Recvmsg(int(descriptor), nil, control, unix.MSG_ERRQUEUE); err != nil {
		return 0
	}
	return decodeTimestamp(control)
}

// receivePacket returns the kernel's timestamp, which excludes this process's scheduling delay.
func (s *udpSocket) receivePacket() (packet []byte, arrival time.Duration, err error) {
	size, _, _, _, err := s.ReadMsgUDPAddrPort(s.data[:], s.control[:])
	if err != nil {
		return nil, 0, err
	}
	return s.data[:size], decodeTimestamp(s.control[:]), nil
}

// decodeTimestamp decodes the SCM_TIMESTAMPNS message at the start of control.
func decodeTimestamp(control []byte) time.Duration {
	stamp := control[syscall.CmsgLen(0):]
	seconds, nanoseconds := binary.NativeEndian.Uint64(stamp), binary.NativeEndian.Uint64(stamp[8:])
	return time.Unix(int64(seconds), int64(nanoseconds)).Sub(startTime)
}

func TestSendTimeLiesBetweenTheCallAndTheArrival(t *testing.T) {
	socket := listenUDP(t, getEndpoint(100, 0), netip.AddrPort{})
	socket.card = netip.MustParseAddrPort(socket.LocalAddr().String())
	// The kernel enables receive timestamps asynchronously, which can only make an arrival later.
	for range 100 {
		callTime := getTime()
		sendTime := socket.sendTimedPacket([]byte("probe"))
		_, arrivalTime, err := socket.receivePacket()
		requireNoError(t, err)
		if kernelTime := decodeTimestamp(socket.sendControl[:]); kernelTime < callTime-time.Millisecond || sendTime > arrivalTime+time.Millisecond {
			t.Fatalf("call at %s, transmit timestamp %s, send time %s, arrival at %s", callTime, kernelTime, sendTime, arrivalTime)
		}
	}
}
