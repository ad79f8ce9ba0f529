//go:build blackbox

package router

import (
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/test/blackbox/wire"
)

// flowStatistics describes the probes for one destination.
type flowStatistics struct {
	sentCount, receivedCount int
	// receivedCounts is keyed by the name of the egress port.
	receivedCounts  map[string]int
	lastReceiveTime time.Time
	maxGap          time.Duration
	// generation is the last byte of the source address. It excludes the probes that were in flight at a reset.
	generation byte
}

// prober sends GRE-in-UDP packets into one port, and receives them on every port.
type prober struct {
	mutex      sync.Mutex
	flows      map[netip.Addr]*flowStatistics
	generation byte
	isStopped  atomic.Bool
}

// startProber sends one probe for each flow to the port of ingress every interval.
func (r *router) startProber(ingress *speaker, interval time.Duration, prefixes ...netip.Prefix) *prober {
	p := &prober{flows: map[netip.Addr]*flowStatistics{}}
	p.resetFlows(prefixes...)
	sender := ingress.startForwarder().socket
	for _, s := range r.speakers {
		portName := s.port["name"].(string)
		s.startForwarder().deliver.Store(new(func(packet []byte) { p.receiveProbe(packet, portName) }))
	}
	go func() {
		for ; !p.isStopped.Load() && r.t.Context().Err() == nil; time.Sleep(interval) {
			p.mutex.Lock()
			for destination, flow := range p.flows {
				source := ingress.link.peerIPv4
				if destination.Is6() {
					source = ingress.link.peerIPv6
				}
				address := source.AsSlice()
				address[len(address)-1] = flow.generation
				source, _ = netip.AddrFromSlice(address)
				sender.WriteToUDPAddrPort(wire.EncodeProbe(source, destination), netip.AddrPortFrom(ingress.link.routerHost, packetPort))
				flow.sentCount++
			}
			p.mutex.Unlock()
		}
	}()
	return p
}

func (p *prober) receiveProbe(packet []byte, portName string) {
	source, destination := parseProbe(packet)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if flow := p.flows[destination]; flow != nil && source.As16()[15] == flow.generation {
		if flow.receivedCount > 0 {
			flow.maxGap = max(flow.maxGap, time.Since(flow.lastReceiveTime))
		}
		flow.receivedCount++
		flow.receivedCounts[portName]++
		flow.lastReceiveTime = time.Now()
	}
}

// resetFlows starts a flow with zero statistics for each of prefixes.
func (p *prober) resetFlows(prefixes ...netip.Prefix) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.generation++
	for _, prefix := range prefixes {
		p.flows[prefix.Addr().Next()] = &flowStatistics{receivedCounts: map[string]int{}, generation: p.generation}
	}
}

func (p *prober) removeFlow(prefix netip.Prefix) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.flows, prefix.Addr().Next())
}

func (p *prober) getStatistics(prefix netip.Prefix) flowStatistics {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	statistics := *p.flows[prefix.Addr().Next()]
	statistics.receivedCounts = maps.Clone(statistics.receivedCounts)
	return statistics
}

// stopProbes ends sending, and waits for the probes in flight.
func (p *prober) stopProbes() {
	p.isStopped.Store(true)
	time.Sleep(300 * time.Millisecond)
}
