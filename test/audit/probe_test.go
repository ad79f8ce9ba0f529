//go:build audit

package audit

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	probeInterval = 5 * time.Millisecond
	// drainTime is how long after the last probe an arrival still counts.
	drainTime         = 300 * time.Millisecond
	flowsPerNeighbor  = 4
	probeProtocol     = 253 // For experiments (RFC 3692).
	probeTTL          = 64
	probePayloadSize  = 12
	noEgress, damaged = -1, -2
)

// flow is a stream of probes from one neighbor to stable prefixes of another.
type flow struct {
	Ingress, Owner int
	// Cards has the index of each card that can forward the flow.
	Cards []int
	// IsScan is set if it has many destinations, and IsExclusive if only the owner has a path.
	IsScan, IsExclusive bool
	Probes              []probe
	// Transits has the probes that a tap has seen enter a reflector, in the order of their times.
	Transits []transit
	prefixes []int
}

type probe struct {
	// Sent and Delay come from the kernel's timestamps.
	Sent, Delay time.Duration
	// Egress is the neighbor that received the probe, noEgress or damaged.
	Egress int
}

type arrival struct {
	run, flow, sequence uint32
	egress              int
	time                time.Duration
	hopCount            int
}

type transit struct {
	Sent      time.Duration
	Reflector int
}

// prober sends and receives GRE-in-UDP packets on every link.
type prober struct {
	sockets []packetSocket
	// transits has a router index as the egress.
	transits recorder[arrival]
	arrivals []recorder[arrival]
	runCount uint32
}

// makeFlows gives each owner three flows to one prefix each (shared IPv4, exclusive
// IPv4 and IPv6) and one that scans all of its stable prefixes.
func makeFlows() []flow {
	flows := make([]flow, *neighborCount*flowsPerNeighbor)
	for _, index := range rand.Perm(*prefixCount) {
		if !isStable(index) {
			continue
		}
		owned, class := flows[getOwner(index)*flowsPerNeighbor:], 1
		if getFamily(index) == ipv6 {
			class = 3
		} else if isExclusive(index) {
			class = 2
		}
		if owned[0].prefixes = append(owned[0].prefixes, index); owned[class].prefixes == nil {
			owned[class].prefixes = []int{index}
		}
	}
	for index := range flows {
		f := &flows[index]
		f.Owner, f.IsScan, f.IsExclusive = index/flowsPerNeighbor, index%flowsPerNeighbor == 0, index%flowsPerNeighbor == 2
		f.Ingress = (f.Owner + 1 + rand.N(*neighborCount-1)) % *neighborCount
		f.Cards = listPathCards(f.Ingress, f.Owner)
	}
	return flows
}

// runFlows probes until ctx ends and returns the outcome of every probe.
func (p *prober) runFlows(ctx context.Context, flows []flow) []flow {
	const senderCount = 8
	p.runCount++
	var senders sync.WaitGroup
	for sender := range senderCount {
		senders.Go(func() {
			var packet []byte
			for ticks := time.Tick(probeInterval); ctx.Err() == nil; <-ticks {
				for index := sender; index < len(flows); index += senderCount {
					f := &flows[index]
					packet = appendProbeHeaders(packet[:0], f.prefixes[len(f.Probes)%len(f.prefixes)])
					for _, field := range []uint32{p.runCount, uint32(index), uint32(len(f.Probes))} {
						packet = binary.BigEndian.AppendUint32(packet, field)
					}
					f.Probes = append(f.Probes, probe{Sent: p.sockets[f.Ingress].sendTimedPacket(packet), Egress: noEgress})
				}
			}
		})
	}
	senders.Wait()
	time.Sleep(drainTime)
	for neighbor := range p.arrivals {
		for _, arrived := range p.arrivals[neighbor].takeAll() {
			if arrived.run == p.runCount {
				sent := &flows[arrived.flow].Probes[arrived.sequence]
				if sent.Egress != noEgress || !isValidHopCount(flows[arrived.flow].Ingress, neighbor, arrived.hopCount) {
					arrived.egress = damaged
				}
				sent.Delay, sent.Egress = arrived.time-sent.Sent, arrived.egress
			}
		}
	}
	for _, seen := range p.transits.takeAll() {
		if seen.run == p.runCount {
			f := &flows[seen.flow]
			f.Transits = append(f.Transits, transit{f.Probes[seen.sequence].Sent, seen.egress})
		}
	}
	for _, f := range flows {
		slices.SortFunc(f.Transits, func(left, right transit) int { return cmp.Compare(left.Sent, right.Sent) })
	}
	return flows
}

// appendProbeHeaders appends the GRE and IP headers of a probe to the prefix index.
func appendProbeHeaders(packet []byte, index int) []byte {
	destination := getPrefix(index).Addr().Next().As16()
	if getFamily(index) == ipv6 {
		packet = append(packet, 0, 0, 0x86, 0xdd, 0x60, 0, 0, 0, 0, probePayloadSize, probeProtocol, probeTTL)
		return append(appendLinkAddress(packet, ipv6, 0, 2), destination[:]...)
	}
	packet = append(packet, 0, 0, 0x08, 0, 0x45, 0, 0, 20+probePayloadSize, 0, 0, 0, 0, probeTTL, probeProtocol, 0, 0)
	packet = append(appendLinkAddress(packet, ipv4, 0, 2), destination[12:]...)
	binary.BigEndian.PutUint16(packet[14:], computeChecksum(packet[4:]))
	return packet
}

func computeChecksum(header []byte) uint16 {
	var sum uint32
	for offset := 0; offset < 20; offset += 2 {
		sum += uint32(binary.BigEndian.Uint16(header[offset:]))
	}
	sum = sum&0xffff + sum>>16
	return ^uint16(sum + sum>>16)
}

func (p *prober) runReceiver(neighbor int) {
	for {
		packet, arrivalTime, err := p.sockets[neighbor].receivePacket()
		if err != nil {
			return
		}
		p.arrivals[neighbor].add(decodeProbe(packet[4:], neighbor, arrivalTime))
	}
}

func decodeProbe(header []byte, egress int, arrivalTime time.Duration) arrival {
	payload, ttl := header[len(header)-probePayloadSize:], header[8]
	if header[0] == 0x60 {
		ttl = header[7]
	} else if computeChecksum(header) != 0 {
		egress = damaged
	}
	getField := binary.BigEndian.Uint32
	return arrival{getField(payload), getField(payload[4:]), getField(payload[8:]), egress, arrivalTime, probeTTL - int(ttl)}
}

// isValidHopCount accepts a path through one reflector, or through both while a link is out of use.
func isValidHopCount(ingress, egress, hopCount int) bool {
	if getRouterIndex(ingress) == getRouterIndex(egress) {
		return hopCount == 1
	}
	return hopCount == 3 || hopCount == 4
}
