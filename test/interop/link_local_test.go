//go:build interop

package interop

import (
	"syscall"
	"testing"
)

func TestLinkLocalPeering(t *testing.T) {
	runWithEach(t, func(t *testing.T, d daemon) {
		c := newChain(t, d, chainSettings{LinkLocal: true, BFDFamily: "ipv6"})
		capture := startCapture(c.router.Namespace, c.DaemonLink.Name, "tcp port 179")
		c.configureDaemon(c.chainSettings)
		c.startProcesses()
		c.waitUntilConverged()
		c.waitForBFD()
		c.checkSwitchover(syscall.SIGKILL)
		capture.waitForFrame("ipv6.src == fe80::1 && bgp.update.path_attribute.mp_reach_nlri.next_hop.ipv6.link_local == fe80::1")
	}, bird, frr)
}
