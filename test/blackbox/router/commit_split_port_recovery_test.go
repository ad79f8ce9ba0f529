//go:build blackbox

package router

import (
	"net/netip"
	"testing"
	"time"
)

// checkSplitPortInRecovery moves the IPv6 link of a dual-stack port to another port during a recovery, and
// names the remaining port portName. An absent neighbor's IPv6 prefix must not stay on the port without IPv6.
func checkSplitPortInRecovery(t *testing.T, portName string, hasBFD bool) {
	r := newRouter(t)
	r.setNonstopRouting(false)
	r.setGracePeriod(120 * time.Second)
	observer, external := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	internal, gateway := r.addSpeaker(routerAS, speakerOptions{}), r.addSpeaker(routerAS, speakerOptions{isOffline: true})
	added := r.addSpeaker(routerAS, speakerOptions{isOffline: true})
	gateway.neighbor, added.neighbor, added.isPortOmitted = nil, nil, true
	isBFDUp := func() bool { return true }
	if hasBFD {
		isBFDUp = gateway.addBFDPeer(200 * time.Millisecond).isUp
	}
	prefix := netip.MustParsePrefix("2a00:1::/32")
	external.announcePrefixes(prefix)
	internal.announceRoutes(gateway.buildAttributes(2), prefix)
	r.startRouter()
	getPort := func() string { return r.getFIB()[prefix] }
	waitForValue(t, "the port of the prefix", getPort, "port-4")
	waitUntil(t, defaultTimeout, "BFD Up", isBFDUp)
	r.waitUntilReady()
	time.Sleep(time.Second)
	probes := r.startProber(observer, 10*time.Millisecond, prefix)
	internal.setOffline(true)
	r.killBothProcessors()
	time.Sleep(4 * time.Second)

	gateway.port["name"], added.port["ipv6"], added.isPortOmitted = portName, gateway.port["ipv6"], false
	delete(gateway.port, "ipv6")
	waitUntil(t, readinessTimeout, "the commit", func() bool { _, err := r.tryCommand("config", "commit", r.writeConfig()); return err == nil })
	time.Sleep(3 * time.Second)
	probes.resetFlows(prefix)
	time.Sleep(time.Second)
	probes.mutex.Lock()
	t.Log(t.Name(), "probes by receiving port:", probes.flows[prefix.Addr().Next()].receivedCounts)
	probes.mutex.Unlock()
	if port := getPort(); port != "port-2" && port != "port-5" {
		t.Errorf("%v has port %q, expected port-2 or port-5\n%s", prefix, port, r.describeRoute(prefix))
	}
}

func TestSplitOfRenamedPortInRecovery(t *testing.T) { checkSplitPortInRecovery(t, "renamed", true) }
func TestSplitOfRenamedPortInRecoveryControl(t *testing.T) {
	checkSplitPortInRecovery(t, "renamed", false)
}
func TestSplitOfPortInRecovery(t *testing.T) { checkSplitPortInRecovery(t, "port-4", true) }
