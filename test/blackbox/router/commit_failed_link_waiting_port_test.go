//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// checkFailedLinkAfterNewPortID fails the BFD of a static route's next hop. One commit then replaces idleCount other
// ports, and applies editPort to that link's port. The route must keep using the alternative port.
func checkFailedLinkAfterNewPortID(t *testing.T, idleCount int, editPort func(port fields)) {
	r := newRouter(t)
	alternative, failed := r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64501, speakerOptions{isOffline: true})
	bfd, prefix := failed.addBFDPeer(100*time.Millisecond), generatePrefixes(0, 1)[0]
	r.config["routes"] = []fields{{"prefix": prefix, "next_hop": failed.link.peerIPv4}}
	alternative.announcePrefixes(prefix)
	setIdlePorts := func(firstLinkIndex int) {
		r.extraPorts = nil
		for index := range idleCount {
			addresses := fields{"address": r.getHost(100, 1), "peer": r.getHost(byte(firstLinkIndex+index/250), byte(1+index%250))}
			r.extraPorts = append(r.extraPorts, fields{"name": fmt.Sprintf("idle-%d-%d", firstLinkIndex, index), "ipv4": addresses, "disabled": true})
		}
	}
	setIdlePorts(101)
	r.startRouter()
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	time.Sleep(time.Second)
	bfd.setStopped(true)
	getPort := func() string { return r.getFIB()[prefix] }
	waitForValue(t, "the port of the prefix before the commit", getPort, "port-1")
	setIdlePorts(111)
	editPort(failed.port)
	r.commitConfig()
	time.Sleep(8 * time.Second) // A previous card keeps the BFD endpoint bound for 5 s.
	waitForValue(t, "the port of the prefix after the commit", getPort, "port-1")
}

// renameAndRenumberIPv6 keeps the port's IPv4 link and BFD endpoints.
func renameAndRenumberIPv6(port fields) {
	port["name"] = "renamed"
	port["ipv6"] = fields{"address": "2001:db8:aaaa::1", "peer": "2001:db8:aaaa::2"}
}

func TestFailedLinkStaysDownAfterWaitForPortID(t *testing.T) {
	checkFailedLinkAfterNewPortID(t, 600, renameAndRenumberIPv6)
}

func TestFailedLinkStaysDownAfterWaitForPortIDControl(t *testing.T) {
	checkFailedLinkAfterNewPortID(t, 400, renameAndRenumberIPv6)
}

func TestFailedLinkStaysDownAfterMoveWithNewPortID(t *testing.T) {
	checkFailedLinkAfterNewPortID(t, 0, func(port fields) { renameAndRenumberIPv6(port); port["card"] = 2 })
}

func TestFailedLinkStaysDownAfterMoveWithNewPortIDControl(t *testing.T) {
	checkFailedLinkAfterNewPortID(t, 0, renameAndRenumberIPv6)
}
