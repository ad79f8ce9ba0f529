//go:build blackbox

package router

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// checkIntervalChange lets FRR alternate its BFD transmit interval between 50 ms and the router's 15 ms.
// FRR uses a shorter interval once it has the answer to its Poll.
// A round in which FRR itself was silent for the detection time, as during a stall of its CPU, proves nothing and is repeated.
func checkIntervalChange(t *testing.T, receivesFast bool) {
	s := startBFDSetup(t, false, "15ms")
	if receivesFast {
		s.runFRRCommands("configure", "bfd", "profile nsfr", "receive-interval 15")
	}
	const roundCount, maxRepeatCount = 30, 10
	takePackets, repeatCount := s.startBFDCapture(), 0
	var previous []capturedBFDPacket
	for round := 0; round < roundCount+repeatCount; round++ {
		for _, milliseconds := range []int{50, 15} {
			s.runFRRCommands("configure", "bfd", "profile nsfr", fmt.Sprint("transmit-interval ", milliseconds))
			time.Sleep(400 * time.Millisecond)
			downCount := s.getBFDStatus().DownCount
			packets := slices.Concat(previous, takePackets())
			if downCount == repeatCount {
				previous = packets[len(previous):]
				continue
			}
			time.Sleep(200 * time.Millisecond) // The status can precede the router's packet.
			if !hasDaemonTimedOut(append(packets, takePackets()...), 15*time.Millisecond) {
				t.Fatalf("BFD failed in round %d, when FRR changed its interval to %d ms, and %d routes were withdrawn",
					round, milliseconds, s.observer.countDeletions())
			}
			if repeatCount++; repeatCount > maxRepeatCount {
				t.Fatalf("FRR was silent for the detection time in %d rounds", repeatCount)
			}
			t.Logf("FRR was silent for the detection time in round %d", round)
			s.runFRRCommands("configure", "bfd", "profile nsfr", "transmit-interval 50")
			s.waitUntilConverged(60 * time.Second)
			takePackets()
			previous = nil
			break
		}
	}
}

func TestNeighborMayShortenBFDInterval(t *testing.T) { checkIntervalChange(t, false) }

// In the control, the router transmits every 15 ms, and so also reads its socket that often.
func TestNeighborMayShortenBFDIntervalControl(t *testing.T) { checkIntervalChange(t, true) }

// checkRecreatedInterface deletes and creates the interface of a link-local neighbor, delay after the session came up.
func checkRecreatedInterface(t *testing.T, delay time.Duration) {
	const addLinkLocalScript = `
		ip address add fe80::1/64 dev $LINK nodad
		ip -n $LINK -6 address flush dev $LINK scope link; ip -n $LINK address add fe80::2/64 dev $LINK`
	r := newRouter(t)
	observer, d := r.addSpeaker(64501, speakerOptions{}), r.addDaemon()
	runProgram(t, "sh", "-ec", d.expandText(addLinkLocalScript))
	d.port["ipv6"] = fields{"address": "fe80::1%" + d.name, "peer": "fe80::2"}
	d.neighbors = append(d.neighbors, fields{"address": "fe80::2", "as": daemonAS, "import": "accept", "export": "accept"})
	d.startBIRD(generatePrefixes(0, 1), "", `protocol static { ipv6; route 2001:db8:1::/48 blackhole; }
protocol bgp { neighbor fe80::1 as 64500; local fe80::2 as 64510; interface "$LINK"; error wait time 1, 10; ipv6 { import all; export all; }; }`)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 2)
	time.Sleep(delay)

	runProgram(t, "ip", "link", "delete", d.name)
	waitForValue(t, "the observer's route count", observer.countRoutes, 0)
	time.Sleep(time.Second)
	runProgram(t, "sh", "-ec", d.expandText(createLinkScript+addLinkLocalScript))
	creationTime := time.Now()
	if hasBothRoutes := func() bool { return observer.countRoutes() == 2 }; !pollCondition(15*time.Second, hasBothRoutes) {
		status := r.describeCommand("show", "bgp", "summary") + r.describeCommand("show", "cards")
		isEstablished := pollCondition(2*time.Minute, hasBothRoutes)
		t.Errorf("the link-local session is down 15 s after the interface returned (established after %v: %v)\n%s",
			time.Since(creationTime).Round(time.Second), isEstablished, status)
	}
}

func TestLinkLocalSessionReturnsWithInterface(t *testing.T) { checkRecreatedInterface(t, time.Second) }

// In the control, package net's cache of interface indexes has expired.
func TestLinkLocalSessionReturnsWithInterfaceControl(t *testing.T) {
	checkRecreatedInterface(t, 62*time.Second)
}
