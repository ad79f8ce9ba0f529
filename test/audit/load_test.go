//go:build audit

package audit

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// saturateCPUs runs busy loops at the default priority on the router's CPUs for duration.
func (s *step) saturateCPUs(duration time.Duration) {
	const loopsPerCPU = 4
	var cpus unix.CPUSet
	requireNoError(s.T, unix.SchedGetaffinity(s.getPID(s.T, firstCard), &cpus))
	ctx, cancel := context.WithTimeout(s.Context(), duration)
	defer cancel()
	var loops sync.WaitGroup
	for range loopsPerCPU * cpus.Count() {
		loops.Go(func() {
			loop := newPinnedCommand(ctx, syscall.SIGKILL, "sh", "-c", "while :; do :; done")
			if err := loop.Run(); ctx.Err() == nil {
				s.Errorf("a busy loop ended early: %v", err)
			}
		})
	}
	loops.Wait()
}

// startFlood runs sendMalformedPackets until stop is called.
func (s *step) startFlood(neighbor, packetsPerSecond int) (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	go s.sendMalformedPackets(ctx, neighbor, packetsPerSecond)
	return cancel
}

// sendMalformedPackets sends packetsPerSecond to the neighbor's port until ctx ends,
// and some random datagrams to its BFD endpoint. It spins to space them evenly.
func (s *step) sendMalformedPackets(ctx context.Context, neighbor, packetsPerSecond int) {
	const packetsPerBFDDatagram, maxBFDDatagramSize = 50, 300
	var packet []byte
	for start, sentCount := time.Now(), 0; ctx.Err() == nil; {
		if sentCount > int(time.Since(start).Seconds()*float64(packetsPerSecond)) {
			continue
		}
		packet = appendMalformedPacket(packet[:0])
		s.prober.sockets[neighbor].sendPacket(packet)
		if sentCount++; sentCount%packetsPerBFDDatagram == 0 {
			s.bfdPeers[neighbor].socket.sendPacket(appendRandomBytes(packet[:0], rand.N(maxBFDDatagramSize)))
		}
	}
}

// appendMalformedPacket appends a probe with one wrong header byte, and may truncate it.
func appendMalformedPacket(packet []byte) []byte {
	index := rand.N(*prefixCount)
	packet = appendProbeHeaders(packet, index)
	packet[rand.N(len(packet))] ^= byte(1 + rand.N(255))
	if getFamily(index) == ipv4 && rand.N(2) == 0 {
		binary.BigEndian.PutUint16(packet[14:], 0)
		binary.BigEndian.PutUint16(packet[14:], computeChecksum(packet[4:]))
	}
	if packet = appendRandomBytes(packet, probePayloadSize); rand.N(4) == 0 {
		return packet[:rand.N(len(packet))]
	}
	return packet
}

func appendRandomBytes(buffer []byte, count int) []byte {
	for range count {
		buffer = append(buffer, byte(rand.Uint32()))
	}
	return buffer
}
