//go:build blackbox

package record

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/test/blackbox/wire"
)

const (
	bfdAdminDown = iota
	bfdDown
	bfdInit
	bfdUp
)

const bfdPollBit, bfdFinalBit = 0x20, 0x10

// bfdPeer is an asynchronous BFD endpoint with the C bit. It detects the router's silence after 150 ms.
// It advertises a multiplier of 8. A failed test prints the gaps in the packets of both sides.
type bfdPeer struct {
	speaker             *speaker
	socket              *net.UDPConn
	senderInput         *os.File
	mutex               sync.Mutex
	state               byte
	isFailed            bool
	remoteDiscriminator uint32
	// lastPacket is what the sender repeats. lastReceiveTime is the kernel's timestamp.
	lastPacket      []byte
	lastReceiveTime time.Time
	// isRouterUp is set if the last packet had the state Up, and so the short interval.
	isRouterUp      bool
	silentTickCount int
	failures        []disconnectEvent
	gaps            []string
}

func (s *speaker) listenUDP(portNumber uint16) *net.UDPConn {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(s.speakerHost, portNumber)))
	if err != nil {
		panic(err)
	}
	socket.SetReadBuffer(2 << 20)
	context.AfterFunc(s.router.ctx, func() { socket.Close() })
	return socket
}

func (s *speaker) startBFD() {
	p := &bfdPeer{speaker: s, socket: s.listenUDP(bfdPort), state: bfdDown}
	s.bfd = p
	p.senderInput = startBFDSender(p.socket, netip.AddrPortFrom(s.routerHost, bfdPort), func(gap time.Duration) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.recordGap("the peer", time.Now(), gap)
	})
	s.router.t.Cleanup(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.senderInput.Close()
		if len(p.gaps) > 0 {
			s.router.t.Logf("BFD gaps of speaker %d: %s", s.index, strings.Join(p.gaps[max(len(p.gaps)-8, 0):], ", "))
		}
	})
	p.sendPacket(0)
	go p.readPackets()
	go func() {
		for ; s.router.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			p.mutex.Lock()
			p.silentTickCount++
			isDetecting := p.state == bfdUp || p.state == bfdInit && time.Since(p.lastReceiveTime) > 3*time.Second
			if isDetecting && p.silentTickCount > 7 && !p.hasUnreadPacket() {
				p.failSession("timeout")
				p.sendPacket(0)
			}
			p.mutex.Unlock()
		}
	}()
}

func (p *bfdPeer) readPackets() {
	raw, _ := p.socket.SyscallConn() // The socket is open.
	raw.Control(func(descriptor uintptr) { unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) })
	for packet, control := make([]byte, 64), make([]byte, 64); ; {
		_, controlSize, _, _, err := p.socket.ReadMsgUDPAddrPort(packet, control)
		if err != nil {
			return
		}
		var timestamp unix.Timespec
		binary.Decode(control[unix.CmsgLen(0):controlSize], binary.NativeEndian, &timestamp)
		p.handlePacket(packet, time.Unix(timestamp.Unix()))
	}
}

// recordGap requires mutex.
func (p *bfdPeer) recordGap(sender string, endTime time.Time, gap time.Duration) {
	text := fmt.Sprintf("%s was silent for %v until %s", sender, gap.Round(time.Millisecond), endTime.Format(timeLayout))
	p.gaps = append(p.gaps, text)
	p.speaker.router.logEvent("speaker %d: BFD: %s", p.speaker.index, text)
}

// hasUnreadPacket reports whether the router's packet waits for the reading goroutine, which lacks CPU time.
func (p *bfdPeer) hasUnreadPacket() bool {
	size := 0
	if raw, err := p.socket.SyscallConn(); err == nil {
		raw.Control(func(descriptor uintptr) { size, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) })
	}
	return size > 0
}

func (p *bfdPeer) hasFailed() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isFailed
}

func (p *bfdPeer) takeFailures() (failures []disconnectEvent) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	failures, p.failures = p.failures, nil
	return failures
}

func (p *bfdPeer) failSession(cause string) {
	if p.state == bfdUp {
		p.isFailed, p.failures = true, append(p.failures, disconnectEvent{time.Now(), cause})
		p.speaker.router.logEvent("speaker %d: BFD failed: %s", p.speaker.index, cause)
		go p.speaker.closeSession(false, true)
	}
	p.state, p.remoteDiscriminator = bfdDown, 0
}

// sendPacket passes a changed packet, or one with flags, to the sender.
func (p *bfdPeer) sendPacket(flags byte) {
	packet := []byte{1 << 5, p.state<<6 | flags | 0x08, 8 + p.speaker.extraBFDMultiplier, 24}
	for _, field := range []uint32{1, p.remoteDiscriminator, 50000, 50000, 0} {
		packet = wire.NetworkOrder.AppendUint32(packet, field)
	}
	if flags != 0 || !bytes.Equal(packet, p.lastPacket) {
		p.senderInput.Write(packet)
	}
	packet[1] &^= flags
	p.lastPacket = packet
}

func (p *bfdPeer) handlePacket(packet []byte, receiveTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	remoteState := packet[1] >> 6
	if gap := receiveTime.Sub(p.lastReceiveTime); p.isRouterUp && gap > minReportedBFDGap {
		p.recordGap("the router", receiveTime, gap)
	}
	p.lastReceiveTime, p.isRouterUp, p.remoteDiscriminator = receiveTime, remoteState == bfdUp, wire.NetworkOrder.Uint32(packet[4:])
	// A remote transmit interval above 50 ms lengthens the detection time.
	p.silentTickCount = -3 * (int(wire.NetworkOrder.Uint32(packet[12:])) - 50000) / 20000
	switch {
	case remoteState == bfdAdminDown:
		p.state, p.isFailed = bfdDown, false
	case p.state == bfdDown && remoteState == bfdDown:
		p.state = bfdInit
	case p.state == bfdDown && remoteState == bfdInit, p.state == bfdInit && remoteState != bfdDown:
		p.state, p.isFailed = bfdUp, false
	case p.state == bfdUp && remoteState == bfdDown:
		p.failSession("the router signals Down")
	}
	if packet[1]&bfdPollBit != 0 {
		p.sendPacket(bfdFinalBit)
	} else {
		p.sendPacket(0)
	}
}
