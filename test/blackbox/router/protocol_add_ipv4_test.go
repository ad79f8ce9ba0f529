//go:build blackbox

package router

import (
	"net/netip"
	"strings"
	"testing"
	"time"
)

// runAddIPv4ToPort commits IPv4 link addresses on a port whose transports are fixed to IPv6.
func runAddIPv4ToPort(t *testing.T, startsWithoutIPv4 bool) {
	r := newRouter(t)
	observer, d := r.addSpeaker(64501, speakerOptions{}), r.addDaemon()
	buildTransport := func(portNumber uint16) fields {
		return fields{"local": netip.AddrPortFrom(d.localIPv6, portNumber), "remote": netip.AddrPortFrom(d.peerIPv6, portNumber)}
	}
	d.port["transport"], d.port["bfd"] = buildTransport(4754), fields{"transport": buildTransport(3784)}
	d.neighbors[0]["address"] = d.peerIPv6
	addresses := d.port["ipv4"]
	if d.port["ipv4"] = (fields{"address": "192.168.99.1", "peer": "192.168.99.2"}); startsWithoutIPv4 {
		delete(d.port, "ipv4")
	}
	r.startRouter()
	d.startBIRD(nil, "disabled;", `protocol static { ipv6; route 2001:db8:1::/48 blackhole; }
protocol bgp nsfr6 { local as 64510; neighbor $ROUTER6 as 64500; bfd on; ipv6 { import all; export all; }; }`)
	waitUntil(t, 30*time.Second, "BIRD's route and BFD session", func() bool {
		return observer.countRoutes() == 1 && strings.Contains(string(r.runCommand("show", "bfd")), " Up ")
	})
	time.Sleep(2 * time.Second)
	d.port["ipv4"] = addresses
	output := r.runCommand("config", "commit", r.writeConfig())
	time.Sleep(3 * time.Second)
	if strings.Contains(string(output), "Session resets: none") {
		assertEqual(t, `the number of withdrawn routes after "Session resets: none"`, observer.countDeletions(), 0)
	}
	t.Logf("%s", output)
}

func TestAddIPv4ToIPv6Port(t *testing.T)        { runAddIPv4ToPort(t, true) }
func TestAddIPv4ToIPv6PortControl(t *testing.T) { runAddIPv4ToPort(t, false) }
