//go:build audit

package audit

import (
	"context"
	"encoding/binary"
	"log"
	"sync"
	"sync/atomic"
	"time"
)

const (
	bfdInterval      = 50 * time.Millisecond
	bfdDetectionTime = 3 * bfdInterval

	bfdDown, bfdInit, bfdUp           = 1, 2, 3
	bfdPoll, bfdFinal, bfdIndependent = 0x20, 0x10, 0x08
)

// bfdPeer is a neighbor's BFD session (RFC 5880), with fixed timers and the C bit.
type bfdPeer struct {
	// socket sends, and may be the receiver too.
	socket, receiver *udpSocket
	onFailure        func(cause string)
	// isSilent makes the link fail toward the card.
	isSilent atomic.Bool

	mutex               sync.Mutex
	state               byte
	remoteDiscriminator uint32
	// lastArrival is zero unless the card is Up and has promised bfdInterval.
	lastArrival time.Duration
	longestGap  time.Duration
}

func (p *bfdPeer) sendControl(flags byte) {
	if p.isSilent.Load() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	const size, interval = 24, uint32(bfdInterval / time.Microsecond)
	packet := append(make([]byte, 0, size), 0x20, p.state<<6|bfdIndependent|flags, 3, size)
	for _, field := range []uint32{1, p.remoteDiscriminator, interval, interval, 0} {
		packet = binary.BigEndian.AppendUint32(packet, field)
	}
	p.socket.sendPacket(packet)
}

// runSender logs its own stalls, which cause failures that are not the router's.
func (p *bfdPeer) runSender(ctx context.Context) {
	for previous := getTime(); ctx.Err() == nil; time.Sleep(bfdInterval * 4 / 5) {
		p.sendControl(0)
		if gap := getTime() - previous; gap > bfdDetectionTime {
			log.Printf("the audit sent no BFD packet from %s for %s", p.socket.LocalAddr(), gap)
		}
		previous = getTime()
	}
}

// runReceiver detects a timeout late but exactly: from the next packet's timestamp.
func (p *bfdPeer) runReceiver() {
	for {
		packet, arrival, err := p.receiver.receivePacket()
		if err != nil {
			return
		}
		if cause := p.applyControl(packet, arrival); cause != "" {
			go p.onFailure(cause)
		}
		if packet[1]&bfdPoll != 0 {
			p.sendControl(bfdFinal)
		}
	}
}

// applyControl returns the cause if the session fails.
func (p *bfdPeer) applyControl(packet []byte, arrival time.Duration) (cause string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	remoteState, discriminator := packet[1]>>6, binary.BigEndian.Uint32(packet[4:])
	var gap time.Duration
	if p.lastArrival != 0 {
		gap = arrival - p.lastArrival
	}
	switch {
	case p.state == bfdDown && remoteState == bfdDown:
		p.state = bfdInit
	case p.state == bfdDown && remoteState == bfdInit, p.state == bfdInit && remoteState >= bfdInit:
		p.state = bfdUp
	case p.state != bfdUp:
	case gap > bfdDetectionTime:
		cause = "no packet for " + gap.String()
	case remoteState <= bfdDown:
		cause = "the card signaled Down"
	case discriminator != p.remoteDiscriminator || packet[1]&bfdIndependent == 0:
		cause = "the discriminator changed or the C bit is clear"
	}
	p.remoteDiscriminator, p.longestGap, p.lastArrival = discriminator, max(p.longestGap, gap), 0
	if cause != "" {
		p.state = bfdDown
	} else if remoteState == bfdUp && int64(binary.BigEndian.Uint32(packet[12:])) <= bfdInterval.Microseconds() {
		p.lastArrival = arrival
	}
	return cause
}

func (p *bfdPeer) isUp() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state == bfdUp && p.lastArrival != 0 && getTime()-p.lastArrival < bfdDetectionTime
}

func (p *bfdPeer) takeLongestGap() (gap time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	gap, p.longestGap = p.longestGap, 0
	return gap
}
