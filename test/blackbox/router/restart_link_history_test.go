//go:build blackbox

package router

import (
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"
)

// checkHoldDownAfterCardRestart lets a link fail twice, which holds its port down for 8 s.
func checkHoldDownAfterCardRestart(t *testing.T, restartsCard bool) {
	r := newRouter(t)
	unstable, prefix := r.addSpeaker(64501, speakerOptions{isOffline: true}), generatePrefixes(0, 1)[0]
	bfd := unstable.addBFDPeer(50 * time.Millisecond)
	r.config["routes"] = []fields{{"prefix": prefix, "next_hop": unstable.link.peerIPv4}}
	r.startRouter()
	getPort := func() string { return r.getFIB()[prefix] }
	for range 2 {
		waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
		waitForValue(t, "the port while BFD is Up", getPort, "port-1")
		time.Sleep(500 * time.Millisecond)
		bfd.setStopped(true)
		waitForValue(t, "the port after the failure", getPort, "")
		bfd.setStopped(false)
	}
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	if time.Sleep(300 * time.Millisecond); restartsCard {
		r.killProcesses("card-0")
		time.Sleep(time.Second)
		waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	}
	time.Sleep(2 * time.Second)
	assertEqual(t, "the port during the hold", getPort(), "")
	waitUntil(t, 15*time.Second, "the end of the hold", func() bool { return getPort() == "port-1" })
}

func TestHoldDownSurvivesCardRestart(t *testing.T)        { checkHoldDownAfterCardRestart(t, true) }
func TestHoldDownSurvivesCardRestartControl(t *testing.T) { checkHoldDownAfterCardRestart(t, false) }

// checkOccupiedBFDEndpoint lets another program hold the card's BFD endpoint at first.
func checkOccupiedBFDEndpoint(t *testing.T, isOccupied bool) {
	r := newRouter(t)
	neighbor, prefix := r.addSpeaker(64501, speakerOptions{isOffline: true}), generatePrefixes(0, 1)[0]
	neighbor.addBFDPeer(100 * time.Millisecond)
	r.config["routes"] = []fields{{"prefix": prefix, "next_hop": neighbor.link.peerIPv4}}
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(neighbor.link.routerHost, bfdPort)))
	if err != nil {
		t.Fatal(err)
	}
	if !isOccupied {
		socket.Close()
	}
	r.startRouter()
	if isOccupied {
		waitUntil(t, defaultTimeout, "the reason in show cards", func() bool {
			return strings.Contains(r.describeCommand("show", "cards"), "cannot open the BFD endpoint")
		})
		assertEqual(t, "the port without BFD", r.getFIB()[prefix], "")
		socket.Close()
	}
	waitForValue(t, "the port with BFD", func() string { return r.getFIB()[prefix] }, "port-1")
}

func TestPortWithoutBFDSocketIsDown(t *testing.T)        { checkOccupiedBFDEndpoint(t, true) }
func TestPortWithoutBFDSocketIsDownControl(t *testing.T) { checkOccupiedBFDEndpoint(t, false) }
