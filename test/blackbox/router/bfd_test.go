//go:build blackbox

package router

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"nsfr/test/blackbox/wire"
)

const (
	bfdAdminDown = 0
	bfdDown      = 1
	bfdInit      = 2
	bfdUp        = 3

	bfdFlagPoll                    = 0x20
	bfdFlagFinal                   = 0x10
	bfdFlagControlPlaneIndependent = 0x08

	bfdMultiplier = 5
	bfdPacketSize = 24
)

// bfdState holds the session variables of RFC 5880 section 6.8.1, and measurements.
type bfdState struct {
	isStopped           bool // neither sends nor receives
	isPolling           bool
	state, remoteState  byte
	remoteDiscriminator uint32
	remoteMultiplier    byte
	interval            time.Duration // desired transmit and required receive interval
	remoteTransmit      time.Duration
	remoteReceive       time.Duration
	lastReceiveTime     time.Time
	lastTransmitTime    time.Time
	receivedCount       int
	failureCount        int // transitions from Up to Down, except those caused by AdminDown
}

// bfdPeer is an asynchronous BFD endpoint. It sets the C bit unless the speaker has noBFDCBit.
type bfdPeer struct {
	socket        *net.UDPConn
	router        netip.AddrPort
	constantFlags byte
	mutex         sync.Mutex
	multiplier    byte
	bfdState
}

// addBFDPeer enables BFD on the speaker's port in the router's config, and starts the other endpoint.
func (s *speaker) addBFDPeer(interval time.Duration) *bfdPeer {
	s.port["bfd"] = fields{"interval": interval.String(), "multiplier": bfdMultiplier, "transport": s.link.buildTransport(bfdPort)}
	peer := &bfdPeer{socket: s.listenUDP(bfdPort), router: netip.AddrPortFrom(s.link.routerHost, bfdPort), multiplier: bfdMultiplier}
	if !s.options.noBFDCBit {
		peer.constantFlags = bfdFlagControlPlaneIndependent
	} else {
		s.startForwarder()
	}
	peer.bfdState = bfdState{state: bfdDown, interval: interval}
	go peer.receivePackets()
	go func() {
		for ; s.t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			peer.runTimers()
		}
	}()
	return peer
}

func (p *bfdPeer) getState() bfdState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.bfdState
}

func (p *bfdPeer) isUp() bool {
	state := p.getState()
	return state.state == bfdUp && state.remoteState == bfdUp
}

// setStopped stops or restarts the endpoint. Both discard the session's state.
func (p *bfdPeer) setStopped(isStopped bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bfdState = bfdState{isStopped: isStopped, state: bfdDown, interval: p.interval}
}

// setMultiplier changes the Detect Mult that the endpoint sends.
func (p *bfdPeer) setMultiplier(multiplier byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.multiplier = multiplier
}

func (p *bfdPeer) runTimers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isStopped {
		return
	}
	detectionTime := time.Duration(p.remoteMultiplier) * max(p.interval, p.remoteTransmit)
	if p.state == bfdUp && !p.isPolling && time.Since(p.lastReceiveTime) > detectionTime {
		p.state, p.remoteDiscriminator = bfdDown, 0
		p.failureCount++
	}
	if time.Since(p.lastTransmitTime) >= max(p.interval, p.remoteReceive)*8/10 {
		var flags byte
		if p.isPolling {
			flags = bfdFlagPoll
		}
		p.sendPacket(flags)
	}
}

func (p *bfdPeer) sendPacket(flags byte) {
	const version, localDiscriminator = 1, 1
	packet := []byte{version << 5, p.state<<6 | flags | p.constantFlags, p.multiplier, bfdPacketSize}
	microseconds := uint32(p.interval.Microseconds())
	for _, field := range []uint32{localDiscriminator, p.remoteDiscriminator, microseconds, microseconds, 0} {
		packet = wire.NetworkOrder.AppendUint32(packet, field)
	}
	p.socket.WriteToUDPAddrPort(packet, p.router)
	p.lastTransmitTime = time.Now()
}

func (p *bfdPeer) receivePackets() {
	packet := make([]byte, bfdPacketSize)
	for {
		if _, err := p.socket.Read(packet); err != nil {
			return
		}
		p.mutex.Lock()
		if !p.isStopped {
			p.handlePacket(packet)
		}
		p.mutex.Unlock()
	}
}

func (p *bfdPeer) handlePacket(packet []byte) {
	p.receivedCount++
	p.lastReceiveTime = time.Now()
	p.remoteState, p.remoteMultiplier, p.remoteDiscriminator = packet[1]>>6, packet[2], wire.NetworkOrder.Uint32(packet[4:])
	p.remoteTransmit = time.Duration(wire.NetworkOrder.Uint32(packet[12:])) * time.Microsecond
	p.remoteReceive = time.Duration(wire.NetworkOrder.Uint32(packet[16:])) * time.Microsecond
	switch {
	case p.state == bfdAdminDown:
	case p.remoteState == bfdAdminDown:
		p.state = bfdDown
	case p.state == bfdDown && p.remoteState == bfdDown:
		p.state = bfdInit
	case p.state == bfdDown && p.remoteState == bfdInit, p.state == bfdInit && p.remoteState != bfdDown:
		p.state = bfdUp
	case p.state == bfdUp && p.remoteState == bfdDown:
		p.state = bfdDown
		p.failureCount++
	}
	if packet[1]&bfdFlagFinal != 0 {
		p.isPolling = false
	}
	if packet[1]&bfdFlagPoll != 0 {
		p.sendPacket(bfdFlagFinal)
	}
}

// signalAdminDown sends AdminDown for duration, and then stops the endpoint (RFC 5880 section 6.8.16).
func (p *bfdPeer) signalAdminDown(duration time.Duration) {
	p.mutex.Lock()
	p.state = bfdAdminDown
	p.mutex.Unlock()
	time.Sleep(duration)
	p.setStopped(true)
}
