//go:build blackbox

package router

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"
)

// addQueueDelay delays every packet to the speaker's host by about delay, with a standing queue that drops nothing.
func (s *speaker) addQueueDelay(delay time.Duration) {
	const packetInterval, payloadSize = 10 * time.Millisecond, 958 // A frame of 1,000 bytes takes 10 ms at 800 kbit/s.
	runProgram(s.t, "sh", "-ec", "tc qdisc add dev lo root handle 1: htb; tc class add dev lo parent 1: classid 1:1 htb rate 800kbit")
	runProgram(s.t, "nft", fmt.Sprintf("add table ip congestion; add chain ip congestion output { type filter hook postrouting priority 0; };"+
		"add rule ip congestion output ip daddr %v meta priority set 1:1", s.link.speakerHost))
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(s.link.speakerHost, 0)))
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { socket.Close() })
	socket.SetWriteBuffer(1 << 20)
	payload := make([]byte, payloadSize)
	for range delay / packetInterval {
		socket.WriteTo(payload, socket.LocalAddr())
	}
	go func() {
		for _, err := socket.Read(payload); err == nil; _, err = socket.Read(payload) {
			socket.WriteTo(payload, socket.LocalAddr())
		}
	}()
}

// checkProbeWithQueueDelay crashes the active processor. The neighbor of an unprotected session then stops BFD and does
// not dial. Its host answers every SYN and no datagram. Its link works throughout, but gains delay after the close.
func checkProbeWithQueueDelay(t *testing.T, delay time.Duration) {
	requireNamespace(t)
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	r.setNonstopRouting(false)
	source, observer := r.addSpeaker(64501, speakerOptions{noBFDCBit: true}), r.addSpeaker(64502, speakerOptions{})
	bfd := source.addBFDPeer(200 * time.Millisecond)
	source.announcePrefixes(generatePrefixes(0, 10)...)
	runProgram(t, "nft", fmt.Sprintf("add table ip firewall; add chain ip firewall input { type filter hook input priority 0; };"+
		"add rule ip firewall input ip daddr %v udp dport 33434 drop", source.link.speakerHost))
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 10)
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	time.Sleep(3 * time.Second)
	source.setOffline(true)
	r.killProcesses(r.getActiveProcessorName())
	waitForValue(t, "the number of closed sessions", source.countDisconnects, 1)
	source.addQueueDelay(delay)
	bfd.setStopped(true)
	if startTime := time.Now(); pollCondition(10*time.Second, func() bool { return observer.countDeletions() > 0 }) {
		t.Errorf("the observer deleted routes %v after the takeover, expected no deletion", time.Since(startTime).Round(time.Second))
	}
}

// F3, P2: a congested link does not count as dead.
func TestProbeWithQueueDelay(t *testing.T)        { checkProbeWithQueueDelay(t, 800*time.Millisecond) }
func TestProbeWithQueueDelayControl(t *testing.T) { checkProbeWithQueueDelay(t, 200*time.Millisecond) }
