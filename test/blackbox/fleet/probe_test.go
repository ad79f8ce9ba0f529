//go:build blackbox

package fleet

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"nsfr/test/blackbox/wire"
)

const probeInterval = 10 * time.Millisecond

type flow struct {
	ingress, egress *edge
	destination     netip.Addr
	// pending maps the sequence number of each probe that has not arrived to its send time.
	pending map[uint32]time.Time
}

type prober struct {
	mutex     sync.Mutex
	flows     []*flow
	sentCount int
}

// encodeProbe returns a GRE packet whose last 8 bytes are flowIndex and sequence.
func encodeProbe(f *flow, flowIndex, sequence uint32) []byte {
	source := f.ingress.port.ipv4
	if f.destination.Is6() {
		source = f.ingress.port.ipv6
	}
	return wire.EncodeProbe(source, f.destination, flowIndex, sequence)
}

// startProbes sends one probe of each flow every probeInterval until the test ends.
func (n *network) startProbes(flows ...*flow) *prober {
	p, sockets := &prober{flows: flows}, map[*edge]*net.UDPConn{}
	for _, f := range flows {
		f.pending = map[uint32]time.Time{}
	}
	for _, e := range n.edges {
		socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(e.port.host, packetPort)))
		if err != nil {
			n.t.Fatal(err)
		}
		socket.SetReadBuffer(4 << 20)
		n.t.Cleanup(func() { socket.Close() })
		sockets[e] = socket
		go func() {
			for buffer := make([]byte, 200); ; {
				size, err := socket.Read(buffer)
				if err != nil {
					return
				}
				p.mutex.Lock()
				if f := flows[wire.NetworkOrder.Uint32(buffer[size-8:])]; f.egress == e || f.egress == nil {
					delete(f.pending, wire.NetworkOrder.Uint32(buffer[size-4:]))
				}
				p.mutex.Unlock()
			}
		}()
	}
	go func() {
		for sequence := uint32(0); n.t.Context().Err() == nil; sequence++ {
			for index, f := range flows {
				p.mutex.Lock()
				f.pending[sequence] = time.Now()
				p.sentCount++
				p.mutex.Unlock()
				sockets[f.ingress].WriteToUDPAddrPort(encodeProbe(f, uint32(index), sequence), netip.AddrPortFrom(f.ingress.port.peer.host, packetPort))
			}
			time.Sleep(probeInterval)
		}
	}()
	return p
}

// takeLosses counts and describes the probes that were sent before the call and have not arrived 300 ms later.
func (p *prober) takeLosses() (lostCount int, text string) {
	limit := time.Now()
	time.Sleep(300 * time.Millisecond)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, f := range p.flows {
		var times []time.Time
		for sequence, sendTime := range f.pending {
			if sendTime.Before(limit) {
				times = append(times, sendTime)
				delete(f.pending, sequence)
			}
		}
		if lostCount += len(times); len(times) > 0 {
			slices.SortFunc(times, time.Time.Compare)
			text += fmt.Sprintf("\n  %s -> %v: %d probes lost from %s for %v", f.ingress.name, f.destination, len(times),
				times[0].Format("15:04:05.000"), times[len(times)-1].Sub(times[0]).Round(time.Millisecond))
		}
	}
	return lostCount, text
}
