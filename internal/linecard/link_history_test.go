package linecard

import (
	"net/netip"
	"testing"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/linecard/bfd"
	"nsfr/internal/testutil"
)

// newCardWithFailedLink returns a card whose port 0 is down after a BFD failure.
func newCardWithFailedLink(t *testing.T) *testCard {
	c := newTestCard(t)
	c.takeOver()
	c.waitUntilUp()
	c.neighbors[0].SetCut(true)
	c.expectPort("BFD is down")
	return c
}

func (c *testCard) setPortDisabled(isDisabled bool, expectedState string) {
	c.Helper()
	c.settings.Ports[0].Disabled = isDisabled
	c.programmer.Configure(c.settings.Encode())
	testutil.WaitUntil(c, "BFD is "+expectedState, func() bool { return c.card.GetCardStatus().BFDSessions[0].State == expectedState })
	time.Sleep(100 * time.Millisecond) // The control loop reads the state after the API does.
}

func TestBFDFailureOutlastsADisabledPort(t *testing.T) {
	c := newCardWithFailedLink(t)
	c.setPortDisabled(true, bfd.AdminDown.String())
	c.setPortDisabled(false, bfd.Down.String())
	c.expectPort("BFD is down")
	c.neighbors[0].SetCut(false)
	c.expectPort("")
}

func TestBFDFailureOutlastsItsLocalEndpoint(t *testing.T) {
	c := newCardWithFailedLink(t)
	previous, transport := c.card.GetCardStatus().BFDSessions[0].LocalDiscriminator, &c.settings.Ports[0].BFD.Transport
	transport.Local = netip.AddrPortFrom(transport.Local.Addr(), transport.Local.Port()+10)
	c.programmer.Configure(c.settings.Encode())
	testutil.WaitUntil(t, "a new session runs", func() bool { return c.card.GetCardStatus().BFDSessions[0].LocalDiscriminator != previous })
	c.expectPort("BFD is down")
}

func TestDisabledBFDEndsAFailure(t *testing.T) {
	c := newCardWithFailedLink(t)
	c.settings.Ports[0].BFD.Disabled = true
	c.programmer.Configure(c.settings.Encode())
	c.expectPort("")
	time.Sleep(200 * time.Millisecond) // The retired session lasts for at least 1 s.
	c.card.mutex.Lock()
	defer c.card.mutex.Unlock()
	if c.card.ports[0].getFailureFlags()[0].Load() {
		t.Error("the retired session still diverts the port's packets")
	}
}

func TestBFDFailureWithoutProcessorOutlastsItsInterface(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		c, parse := startTestCard(t), netip.MustParseAddrPort
		c.settings.Ports = c.settings.Ports[:1]
		c.settings.Ports[0].Transport = config.Transport{Local: parse("[fe80::1%near]:4754"), Remote: parse("[fe80::2%near]:4754")}
		c.settings.Ports[0].BFD.Transport = config.Transport{Local: parse("[fe80::1%near]:3784"), Remote: parse("[fe80::2%near]:3784")}
		createLink := func() {
			testutil.RunIP(t, "link add near type veth peer name far", "link set near up", "link set far up",
				"address add fe80::1/64 dev near nodad", "address add fe80::2/64 dev far nodad")
		}
		createLink()
		crash := c.takeOver()
		c.expectPort("")
		crash() // The directory does not learn that BFD has been Up.
		session, err := c.engine.AddSession(bfd.SessionConfig{
			Local: parse("[fe80::2%far]:3784"), Remote: parse("[fe80::1%far]:3784"),
			Parameters: bfd.Parameters{Interval: 50 * time.Millisecond, Multiplier: 3, ControlPlaneIndependent: true},
		})
		c.check(err)
		c.neighbors = []*bfd.Session{session}
		c.waitUntilUp()
		session.Close()
		waitForReason := func(expected string) {
			testutil.WaitUntil(t, "port 0 has the reason "+expected, func() bool { return c.card.GetCardStatus().Ports[0].Reason == expected })
		}
		waitForReason("BFD is down")
		testutil.RunIP(t, "link delete near")
		waitForReason("interface near does not exist")
		createLink()
		waitForReason("BFD is down")
	})
}
