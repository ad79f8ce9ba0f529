package backbonedemo

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"nsfr/internal/lab/netns"
	"nsfr/internal/platform/wait"
)

const (
	// PacketInterval separates the packets of a flow.
	PacketInterval = 5 * time.Millisecond
	// FlowCount is one for each ordered pair of hosts in each family.
	FlowCount = edgeCount * (edgeCount - 1) * 2

	trafficPort       = 9000
	receiveBufferSize = 4 << 20
	// payloadSize holds the index of the flow and the sequence number.
	payloadSize = 5
)

// packetRecord is what became of one packet. delay is that of its first copy.
type packetRecord struct {
	sentAt    time.Time
	delay     time.Duration
	copyCount int
}

// flow is the UDP packets from one host to another in one family.
type flow struct {
	source, destination *net.UDPConn
	// packets is indexed by the sequence number.
	packets []packetRecord
}

// traffic sends the same sequence numbers in all flows, and records each packet.
type traffic struct {
	sockets []*net.UDPConn
	group   sync.WaitGroup
	cancel  context.CancelFunc
	// mutex protects the packets of the flows.
	mutex sync.Mutex
	flows []flow
}

func getLocalAddress(socket *net.UDPConn) netip.AddrPort {
	return socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

func startTraffic(ctx context.Context, hosts []netns.Namespace) (*traffic, error) {
	t := new(traffic)
	ctx, t.cancel = context.WithCancel(ctx)
	for index, host := range hosts {
		for _, address := range getSubnetAddresses(index+1, hostNumber) {
			if err := host.Call(func() error { return t.openSocket(address.Addr()) }); err != nil {
				t.stop()
				return nil, err
			}
		}
	}
	for _, source := range t.sockets {
		for _, destination := range t.sockets {
			if source != destination && getLocalAddress(source).Addr().Is4() == getLocalAddress(destination).Addr().Is4() {
				t.flows = append(t.flows, flow{source: source, destination: destination})
			}
		}
	}
	for _, socket := range t.sockets {
		t.group.Go(func() { t.receivePackets(socket) })
	}
	t.group.Go(func() { t.sendPackets(ctx) })
	return t, nil
}

func (t *traffic) openSocket(address netip.Addr) error {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, trafficPort)))
	if err != nil {
		return err
	}
	t.sockets = append(t.sockets, socket)
	return socket.SetReadBuffer(receiveBufferSize)
}

func (t *traffic) stop() {
	t.cancel()
	for _, socket := range t.sockets {
		socket.Close()
	}
	t.group.Wait()
}

func (t *traffic) sendPackets(ctx context.Context) {
	ticker := time.NewTicker(PacketInterval)
	defer ticker.Stop()
	for sequence := uint32(0); ctx.Err() == nil; sequence++ {
		for index := range t.flows {
			current := &t.flows[index]
			t.mutex.Lock()
			current.packets = append(current.packets, packetRecord{sentAt: time.Now()})
			t.mutex.Unlock()
			payload := binary.BigEndian.AppendUint32([]byte{byte(index)}, sequence)
			_, _ = current.source.WriteToUDPAddrPort(payload, getLocalAddress(current.destination)) // An unsent packet counts as lost.
		}
		<-ticker.C
	}
}

func (t *traffic) receivePackets(socket *net.UDPConn) {
	payload := make([]byte, payloadSize+1)
	for {
		size, err := socket.Read(payload)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if size != payloadSize || int(payload[0]) >= len(t.flows) {
			continue
		}
		current, sequence := &t.flows[payload[0]], int(binary.BigEndian.Uint32(payload[1:]))
		t.mutex.Lock()
		if current.destination == socket && sequence < len(current.packets) {
			record := &current.packets[sequence]
			if record.copyCount == 0 {
				record.delay = time.Since(record.sentAt)
			}
			record.copyCount++
		}
		t.mutex.Unlock()
	}
}

// waitForDelivery returns the next sequence number once each flow has delivered that packet or a later one.
// While the paths are stable, every earlier packet has then arrived or is lost.
func (t *traffic) waitForDelivery(ctx context.Context) (sequence int, err error) {
	t.mutex.Lock()
	sequence = len(t.flows[len(t.flows)-1].packets)
	t.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	return sequence, wait.Poll(ctx, PacketInterval, func() error {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for _, current := range t.flows {
			if !slices.ContainsFunc(current.packets[sequence:], func(record packetRecord) bool { return record.copyCount > 0 }) {
				return fmt.Errorf("no packet from %s reaches %s", current.source.LocalAddr(), current.destination.LocalAddr())
			}
		}
		return nil
	})
}

// measure covers the sequence numbers from start up to, but not including, end.
func (t *traffic) measure(start, end int) (result TrafficResult) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, current := range t.flows {
		result.addFlow(current.packets[start:end])
	}
	return result
}

// TrafficResult covers all flows during one step.
type TrafficResult struct {
	SentCount, LostCount, DuplicateCount int
	// LongestOutage spans the consecutive lost packets of one flow, including the PacketInterval of the last.
	LongestOutage time.Duration
	LongestDelay  time.Duration
}

func (r *TrafficResult) addFlow(packets []packetRecord) {
	r.SentCount += len(packets)
	firstLostIndex := 0
	for index, record := range packets {
		if record.copyCount == 0 {
			r.LostCount++
			r.LongestOutage = max(r.LongestOutage, record.sentAt.Sub(packets[firstLostIndex].sentAt)+PacketInterval)
			continue
		}
		firstLostIndex = index + 1
		r.DuplicateCount += record.copyCount - 1
		r.LongestDelay = max(r.LongestDelay, record.delay)
	}
}
