package backbonebench

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"

	"nsfr/internal/lab/netns"
)

const (
	packetInterval = time.Millisecond
	trafficPort    = 9000
	// lateDelay makes a packet count as lost. The latest packets are not judged for that long.
	lateDelay = 250 * time.Millisecond
	// returnTime without a loss shows that the traffic is back.
	returnTime        = time.Second
	receiveBufferSize = 4 << 20
)

type packetRecord struct {
	sentAt      time.Time
	isDelivered bool
}

// traffic sends each packet to another random prefix, so a repair that depends on their number shows.
type traffic struct {
	sender, receiver *net.UDPConn
	group            sync.WaitGroup

	mutex sync.Mutex
	// packets is indexed by the sequence number.
	packets []packetRecord
}

// outage describes the packets that were lost.
type outage struct {
	// duration lasts from the first that was lost after the fault until the packet after the last.
	duration         time.Duration
	hasEnded         bool
	earlierLossCount int
}

func startTraffic(source, sink netns.Namespace, destinations []netip.Addr, seed uint64) (*traffic, error) {
	t := new(traffic)
	listen := func(socket **net.UDPConn) func() error {
		return func() (err error) {
			if *socket, err = net.ListenUDP("udp4", &net.UDPAddr{Port: trafficPort}); err != nil {
				return err
			}
			return (*socket).SetReadBuffer(receiveBufferSize)
		}
	}
	if err := errors.Join(source.Call(listen(&t.sender)), sink.Call(listen(&t.receiver))); err != nil {
		return nil, err
	}
	t.group.Go(t.receivePackets)
	t.group.Go(func() { t.sendPackets(destinations, rand.New(rand.NewPCG(seed, 0))) })
	return t, nil
}

func (t *traffic) stop() {
	t.sender.Close()
	t.receiver.Close()
	t.group.Wait()
}

func (t *traffic) sendPackets(destinations []netip.Addr, random *rand.Rand) {
	ticker := time.NewTicker(packetInterval)
	defer ticker.Stop()
	for sequence := uint32(0); ; sequence++ {
		t.mutex.Lock()
		t.packets = append(t.packets, packetRecord{sentAt: time.Now()})
		t.mutex.Unlock()
		destination := netip.AddrPortFrom(destinations[random.IntN(len(destinations))], trafficPort)
		if _, err := t.sender.WriteToUDPAddrPort(binary.BigEndian.AppendUint32(nil, sequence), destination); errors.Is(err, net.ErrClosed) {
			return // After any other error the packet counts as lost.
		}
		<-ticker.C
	}
}

func (t *traffic) receivePackets() {
	payload := make([]byte, 4)
	for {
		size, err := t.receiver.Read(payload)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		t.mutex.Lock()
		if sequence := int(binary.BigEndian.Uint32(payload)); size == len(payload) && sequence < len(t.packets) {
			t.packets[sequence].isDelivered = t.packets[sequence].isDelivered || time.Since(t.packets[sequence].sentAt) < lateDelay
		}
		t.mutex.Unlock()
	}
}

func (t *traffic) measure(faultTime time.Time) outage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return findOutage(t.packets, faultTime, time.Now().Add(-lateDelay))
}

// findOutage judges the packets that were sent before end. One that was on its way at faultTime counts as lost in the fault.
func findOutage(packets []packetRecord, faultTime, end time.Time) (found outage) {
	var firstLoss, repairTime time.Time
	for index, record := range packets[:max(len(packets)-1, 0)] {
		switch {
		case record.isDelivered || !record.sentAt.Before(end):
		case record.sentAt.Before(faultTime.Add(-lateDelay)):
			found.earlierLossCount++
		default:
			if firstLoss.IsZero() {
				firstLoss = record.sentAt
			}
			repairTime = packets[index+1].sentAt
		}
	}
	found.duration, found.hasEnded = repairTime.Sub(firstLoss), repairTime.Before(end.Add(-returnTime))
	return found
}
