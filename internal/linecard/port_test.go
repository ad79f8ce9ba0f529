package linecard

import (
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/linecard/bfd"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/route"
)

// expectPort waits until the card and the processor agree on port 0, with a reason
// that contains text. An empty text means that the port is up.
func (c *testCard) expectPort(text string) {
	c.Helper()
	testutil.WaitUntil(c, "port 0 has the reason "+text, func() bool {
		ports, reported := c.card.GetCardStatus().Ports, c.programmer.GetCards()[0].Ports
		return len(ports) > 0 && len(reported) > 0 && ports[0].Up == (text == "") && strings.Contains(ports[0].Reason, text) &&
			(reported[0].Down || reported[0].Paths[route.IPv4].Down) == (text != "")
	})
}

func TestFailureWithoutCBitTakesThePortDownWithItsSession(t *testing.T) {
	c := newTestCard(t)
	c.takeOver()
	c.waitUntilUp()
	c.neighbors[1].SetCut(true)
	c.expectPaths(cardlink.PathState{PeerIndependent: true}, cardlink.PathState{BFDFailed: true, BFDFailureCount: 1})
	c.setSessionUp(false)
	down := cardlink.PathState{Down: true, BFDFailed: true, BFDFailureCount: 1}
	c.expectPaths(cardlink.PathState{PeerIndependent: true}, down)

	c.setSessionUp(true)
	c.neighbors[0].SetCut(true) // Its later failure shows that the report is current.
	c.expectPaths(cardlink.PathState{Down: true, BFDFailed: true, BFDFailureCount: 1, PeerIndependent: true}, down)
	if port := c.card.GetCardStatus().Ports[1]; port.Up || port.Reason != "BFD is down" {
		t.Errorf("port 1 is %+v", port)
	}
}

func TestSecondFailureHoldsThePortDown(t *testing.T) {
	c := newTestCard(t)
	c.takeOver()
	for _, reason := range []string{"", "until BFD has been Up for 8s"} {
		c.waitUntilUp()
		c.neighbors[0].SetCut(true)
		c.expectPort("down")
		c.neighbors[0].SetCut(false)
		c.waitUntilUp()
		c.expectPort(reason)
	}
	c.expectPaths(cardlink.PathState{Down: true, BFDFailureCount: 2, PeerIndependent: true}, cardlink.PathState{})
	c.neighbors[0].SetMode(bfd.Disabled)
	c.expectPort("")
}

func TestEachFamilyHasItsOwnBFDSession(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		testutil.RunIP(t, "address add 2001:db8::1/128 dev lo nodad", "address add 2001:db8::2/128 dev lo nodad")
		// The kernel adds a local route in the background, and a socket that connects earlier keeps another route.
		testutil.WaitUntil(t, "both addresses have a local route", func() bool {
			routes, _ := exec.Command("ip", "-6", "route", "show", "table", "local").Output()
			return strings.Count(string(routes), "2001:db8::") == 2
		})
		c, parse := startTestCard(t), netip.MustParseAddr
		c.settings.Ports, c.settings.Neighbors, c.neighbors = c.settings.Ports[:1], nil, nil
		port := &c.settings.Ports[0]
		port.IPv4 = config.LinkAddress{Address: parse("127.0.0.2"), Peer: parse("127.0.0.3")}
		port.IPv6 = config.LinkAddress{Address: parse("2001:db8::1"), Peer: parse("2001:db8::2")}
		port.BFD.Transport = getStandardBFDTransport(port.IPv4.Address, port.IPv4.Peer)
		for _, link := range []config.LinkAddress{port.IPv4, port.IPv6} {
			c.settings.Neighbors = append(c.settings.Neighbors, config.Neighbor{Address: link.Peer, Port: port.Name, Transport: config.Transport{
				Local: netip.AddrPortFrom(link.Address, 179), Remote: netip.AddrPortFrom(link.Peer, 179),
			}})
			transport := getStandardBFDTransport(link.Peer, link.Address)
			session, err := c.engine.AddSession(bfd.SessionConfig{
				Local: transport.Local, Remote: transport.Remote,
				Parameters: bfd.Parameters{Interval: 50 * time.Millisecond, Multiplier: 3, ControlPlaneIndependent: true},
			})
			c.check(err)
			c.neighbors = append(c.neighbors, session)
		}
		c.takeOver()
		c.waitUntilUp()
		c.neighbors[route.IPv4].SetCut(true)
		failed := cardlink.PathState{Down: true, BFDFailed: true, BFDFailureCount: 1, PeerIndependent: true}
		expected := cardlink.PortState{Name: port.Name, Paths: [route.FamilyCount]cardlink.PathState{failed, {PeerIndependent: true}}}
		expected.History[route.IPv4] = fib.PathHistory{Remote: port.BFD.Transport.Remote, HasFailed: true, IsLinkDown: true}
		expected.History[route.IPv6] = fib.PathHistory{Remote: netip.AddrPortFrom(port.IPv6.Peer, bfd.StandardPort), IsUp: true}
		isReported := func() bool { return c.programmer.GetCards()[0].Ports[0] == expected }
		testutil.WaitUntil(t, "only IPv4 has failed", isReported)
		if status := c.card.GetCardStatus().Ports[0]; !status.Up || status.Reason != "ipv4: BFD is down" {
			t.Errorf("the port is %+v", status)
		}

		c.neighbors[route.IPv6].SetMode(bfd.Disabled)
		expected.History[route.IPv6] = fib.PathHistory{}
		expected.Paths[route.IPv6], expected.Paths[route.IPv6].BFDFailureCount = failed, 0
		testutil.WaitUntil(t, "IPv6 depends on the session of IPv4", isReported)
	})
}

func TestPortWithoutBFDFollowsItsLink(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		testutil.RunIP(t, "link add near type veth peer name far", "link set near up", "link set far up", "address add 192.0.2.1/30 dev near",
			"route add default dev lo")
		c := startTestCard(t)
		c.settings.Ports[0].BFD = config.BFD{Disabled: true}
		c.settings.Ports[0].Transport = config.Transport{Local: netip.MustParseAddrPort("192.0.2.1:4754"), Remote: netip.MustParseAddrPort("192.0.2.2:4754")}
		c.takeOver()
		for _, step := range [][2]string{
			{"link set far down", "interface near has no carrier"}, {"link set far up", ""},
			{"link set near down", "interface near is down"}, {"link set near up", ""},
			{"route add unreachable 192.0.2.2/32", "no route to 192.0.2.2"}, {"route delete 192.0.2.2/32", ""},
			{"address flush dev near", "no interface has the address 192.0.2.1"}, {"address add 192.0.2.1/30 dev near", ""},
		} {
			testutil.RunIP(t, step[0])
			c.expectPort(step[1])
		}
	})
}

func TestLinkLocalPortSurvivesTheReplacementOfItsInterface(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		c, parse := startTestCard(t), netip.MustParseAddrPort
		c.settings.Ports = c.settings.Ports[:1]
		c.settings.Ports[0].Transport = config.Transport{Local: parse("[fe80::1%near]:4754"), Remote: parse("[fe80::2%near]:4754")}
		c.settings.Ports[0].BFD.Transport = config.Transport{Local: parse("[fe80::1%near]:3784"), Remote: parse("[fe80::2%near]:3784")}
		c.takeOver()
		for range 3 {
			c.expectPort("interface near does not exist")
			testutil.RunIP(t, "link add near type veth peer name far", "link set near up", "link set far up",
				"address add fe80::1/64 dev near nodad", "address add fe80::2/64 dev far nodad")
			session, err := c.engine.AddSession(bfd.SessionConfig{
				Local: parse("[fe80::2%far]:3784"), Remote: parse("[fe80::1%far]:3784"), Parameters: bfd.Parameters{Interval: 50 * time.Millisecond, Multiplier: 3},
			})
			c.check(err)
			c.neighbors = []*bfd.Session{session}
			c.waitUntilUp()
			c.expectPort("")
			testutil.RunIP(t, "link delete near")
			session.Close()
		}
	})
}

func TestHostPortFollowsItsDevice(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		device, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0)
		if err != nil {
			t.Skip(err)
		}
		_ = device.Close()
		c := startTestCard(t)
		c.settings.Ports[0].Port = config.Port{Name: "host", Host: true, TUN: "host0"}
		c.takeOver()
		c.expectPort("interface host0 is down") // The card has created it.
		for range 2 {
			testutil.RunIP(t, "link set host0 up")
			c.expectPort("")
			testutil.RunIP(t, "link delete host0")
			c.expectPort("interface host0 does not exist")
			testutil.RunIP(t, "tuntap add host0 mode tun")
		}
	})
}
