//go:build blackbox

package record

import (
	"context"
	"net"
	"net/netip"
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

// bfdPeer is an asynchronous BFD endpoint with the C bit. It detects the router's silence after 150 ms.
// Time in which one of the test's CPUs does not run is no silence of the router.
// It advertises a multiplier of 8, so that a stall of the test process fails no session.
type bfdPeer struct {
	speaker                           *speaker
	socket                            *net.UDPConn
	mutex                             sync.Mutex
	state                             byte
	isFailed                          bool
	remoteDiscriminator               uint32
	lastTransmitTime, lastReceiveTime time.Time
	silentTickCount                   int
	failures                          []disconnectEvent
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
	go func() {
		for packet := make([]byte, 64); ; {
			if _, err := p.socket.Read(packet); err != nil {
				return
			}
			p.handlePacket(packet)
		}
	}()
	go func() {
		for ; s.router.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			p.mutex.Lock()
			if areAllCPUsRunning() {
				p.silentTickCount++
			}
			isDetecting := p.state == bfdUp || p.state == bfdInit && time.Since(p.lastReceiveTime) > 3*time.Second
			if isDetecting && p.silentTickCount > 7 && !p.hasUnreadPacket() {
				p.failSession("timeout")
			}
			if time.Since(p.lastTransmitTime) >= 38*time.Millisecond {
				p.sendPacket(0)
			}
			p.mutex.Unlock()
		}
	}()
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

func (p *bfdPeer) sendPacket(flags byte) {
	packet := []byte{1 << 5, p.state<<6 | flags | 0x08, 8 + p.speaker.extraBFDMultiplier, 24}
	for _, field := range []uint32{1, p.remoteDiscriminator, 50000, 50000, 0} {
		packet = wire.NetworkOrder.AppendUint32(packet, field)
	}
	p.socket.WriteToUDPAddrPort(packet, netip.AddrPortFrom(p.speaker.routerHost, bfdPort))
	p.lastTransmitTime = time.Now()
}

func (p *bfdPeer) handlePacket(packet []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	remoteState := packet[1] >> 6
	p.lastReceiveTime, p.remoteDiscriminator = time.Now(), wire.NetworkOrder.Uint32(packet[4:])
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
	if packet[1]&0x20 != 0 {
		p.sendPacket(0x10)
	}
}
