//go:build blackbox

package record

import (
	"net/netip"
	"sync"
	"time"

	"nsfr/test/blackbox/wire"
)

const (
	probeInterval = 10 * time.Millisecond
	notReceived   = 255
)

// flow is a probe flow. egresses holds the index of the receiving speaker for each sequence number.
type flow struct {
	ingress     *speaker
	prefixIndex int
	egresses    []uint8
}

type prober struct {
	mutex        sync.Mutex
	flows        []*flow
	sendTimes    []time.Time
	checkedCount int
}

// startProbes sends one GRE-in-UDP packet for each flow every probeInterval.
func (r *router) startProbes(flows []*flow) {
	p := &r.prober
	p.flows = flows
	for _, s := range r.speakers {
		s.packetSocket = s.listenUDP(packetPort)
		go func() {
			for packet := make([]byte, 128); ; {
				size, err := s.packetSocket.Read(packet)
				if err != nil {
					return
				}
				if ttl := packet[12-size/52]; ttl != 63 {
					r.reportViolation("ttl", "a probe arrived with TTL %d, expected 63", ttl)
				}
				p.mutex.Lock()
				flows[wire.NetworkOrder.Uint32(packet[size-8:])].egresses[wire.NetworkOrder.Uint32(packet[size-4:])] = uint8(s.index)
				p.mutex.Unlock()
			}
		}()
	}
	go func() {
		for sequence := 0; r.ctx.Err() == nil; sequence++ {
			p.mutex.Lock()
			p.sendTimes = append(p.sendTimes, time.Now())
			for _, f := range flows {
				f.egresses = append(f.egresses, notReceived)
			}
			p.mutex.Unlock()
			for flowIndex, f := range flows {
				source := [2]netip.Addr{f.ingress.peerIPv4, f.ingress.peerIPv6}[getFamily(f.prefixIndex)]
				probe := wire.EncodeProbe(source, getPrefix(f.prefixIndex).Addr().Next(), uint32(flowIndex), uint32(sequence))
				f.ingress.packetSocket.WriteToUDPAddrPort(probe, netip.AddrPortFrom(f.ingress.routerHost, packetPort))
			}
			time.Sleep(probeInterval)
		}
	}()
}

// outage is the longest run of consecutive probes of one flow that were lost or misrouted.
type outage struct {
	flow       *flow
	startTime  time.Time
	duration   time.Duration
	probeCount int
	egress     uint8
}

// takeOutages examines the probes since its last call, except those of the last 200 ms.
func (p *prober) takeOutages(isDelivered func(f *flow, egress uint8) bool) (outages []outage, probeCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	end := max(len(p.sendTimes)-20, p.checkedCount)
	for _, f := range p.flows {
		var longest outage
		for sequence, start := p.checkedCount, p.checkedCount; sequence < end; sequence++ {
			if isDelivered(f, f.egresses[sequence]) {
				start = sequence + 1
			} else if sequence+1-start > longest.probeCount {
				longest = outage{f, p.sendTimes[start], p.sendTimes[sequence].Sub(p.sendTimes[start]), sequence + 1 - start, f.egresses[sequence]}
			}
		}
		if longest.probeCount > 5 {
			outages = append(outages, longest)
		}
	}
	probeCount, p.checkedCount = (end-p.checkedCount)*len(p.flows), end
	return outages, probeCount
}
