package linecard

import (
	"cmp"
	"net/netip"
	"testing"

	"nsfr/internal/config"
	"nsfr/internal/testutil"
)

func TestBFDSessionOutlastsAChangeOfThePrimaryFamily(t *testing.T) {
	c := newTestCard(t)
	c.takeOver()
	c.waitUntilUp()
	expected := c.card.GetCardStatus().BFDSessions[0].LocalDiscriminator
	port := &c.settings.Ports[0]
	port.IPv6 = config.LinkAddress{Address: netip.MustParseAddr("2001:db8::1"), Peer: netip.MustParseAddr("2001:db8::2")}
	for _, port.IPv4 = range []config.LinkAddress{{}, {Address: netip.MustParseAddr("192.0.2.1"), Peer: netip.MustParseAddr("192.0.2.2")}} {
		c.programmer.Configure(c.settings.Encode())
		testutil.WaitUntil(t, "the session has the new peer", func() bool {
			return c.card.GetCardStatus().BFDSessions[0].Peer == cmp.Or(port.IPv4.Peer, port.IPv6.Peer)
		})
		if actual := c.card.GetCardStatus().BFDSessions[0].LocalDiscriminator; actual != expected {
			t.Errorf("with the IPv4 addresses %v, the discriminator is %d, expected %d", port.IPv4, actual, expected)
		}
	}
}
