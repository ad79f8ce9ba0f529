//go:build blackbox

package router

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// addLinkLocalNeighbor gives the router fe80::1 and the daemon fe80::HOST on their link, and returns the neighbor's entry.
func (d *daemon) addLinkLocalNeighbor(host int) fields {
	peer := fmt.Sprint("fe80::", host)
	runProgram(d.t, "sh", "-ec", d.expandText(`ip -6 address flush dev $LINK scope link; ip address add fe80::1/64 dev $LINK nodad
		ip -n $LINK -6 address flush dev $LINK scope link; ip -n $LINK address add `+peer+`/64 dev $LINK`))
	d.port["ipv6"] = fields{"address": "fe80::1%" + d.name, "peer": peer}
	neighbor := fields{"address": peer, "as": daemonAS, "import": "accept", "export": "accept"}
	d.neighbors = append(d.neighbors, neighbor)
	return neighbor
}

// formatLinkLocalProtocols returns the BIRD protocols that announce 2001:db8:HOST::/48 from fe80::HOST.
func formatLinkLocalProtocols(host int) string {
	return fmt.Sprintf(`protocol static { ipv6; route 2001:db8:%[1]d::/48 blackhole; }
protocol bgp { neighbor fe80::1 as 64500; local fe80::%[1]d as 64510; interface "$LINK";
  error wait time 1, 2; connect delay time 1; connect retry time 1; ipv6 { import all; export all; }; }`, host)
}

// checkRemovedLinkLocalAddress removes fe80::1 from the interface of an IPv6-only port without BFD.
func checkRemovedLinkLocalAddress(t *testing.T, isAddressOnSecondLink bool) {
	r := newRouter(t)
	observer, d, other := r.addSpeaker(64501, speakerOptions{}), r.addDaemon(), r.addDaemon()
	d.neighbors = []fields{d.addLinkLocalNeighbor(2)}
	delete(d.port, "ipv4")
	if isAddressOnSecondLink {
		other.addLinkLocalNeighbor(3)
	}
	d.startBIRD(nil, "disabled;", formatLinkLocalProtocols(2))
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 1)
	runProgram(t, "sh", "-ec", d.expandText("ip address add fe80::99/64 dev $LINK nodad; ip address delete fe80::1/64 dev $LINK"))
	if !pollCondition(5*time.Second, func() bool { return observer.countRoutes() == 0 }) {
		t.Errorf("the route is still advertised 5 s after the port lost its address\n%s%s",
			r.describeCommand("show", "bgp", "summary"), r.describeCommand("show", "cards"))
	}
}

func TestPortIsDownWithoutLinkLocalAddress(t *testing.T) { checkRemovedLinkLocalAddress(t, true) }
func TestPortIsDownWithoutLinkLocalAddressControl(t *testing.T) {
	checkRemovedLinkLocalAddress(t, false)
}

// checkZoneCorrection commits the right zone for the IPv6 address of a dual-stack port whose IPv4 session is up.
func checkZoneCorrection(t *testing.T, wrongZoneExists bool) {
	r := newRouter(t)
	observer, d, other := r.addSpeaker(64501, speakerOptions{}), r.addDaemon(), r.addDaemon()
	d.addLinkLocalNeighbor(2)
	correctAddresses, wrongZone := d.port["ipv6"], "absent0"
	if wrongZoneExists {
		wrongZone = other.name
	}
	d.port["ipv6"] = fields{"address": "fe80::1%" + wrongZone, "peer": "fe80::2"}
	d.startBIRD(generatePrefixes(0, 100), "graceful restart on; connect delay time 1;", formatLinkLocalProtocols(2))
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 100)
	r.waitUntilReady()
	d.port["ipv6"] = correctAddresses
	output := string(r.runCommand("config", "commit", r.writeConfig()))
	time.Sleep(3 * time.Second)
	if count := observer.countDeletions(); count > 0 && !strings.Contains(output, d.peerIPv4.String()) {
		t.Errorf("%d routes of the IPv4 session were withdrawn, which the commit did not list as reset\n%s\n%s", count, output, d.describeNeighbor())
	}
}

func TestZoneCommitKeepsIPv4Session(t *testing.T)        { checkZoneCorrection(t, true) }
func TestZoneCommitKeepsIPv4SessionControl(t *testing.T) { checkZoneCorrection(t, false) }
