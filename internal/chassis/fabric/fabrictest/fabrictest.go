// Package fabrictest gives tests the fabric of a router on loopback.
package fabrictest

import (
	"net/netip"
	"testing"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/testutil"
)

// NewChassis returns chassis settings with new credentials and a loopback address of their own.
func NewChassis(t testing.TB, cardCount int) (config.Chassis, fabric.Credentials) {
	t.Helper()
	credentials, err := fabric.GenerateCredentials()
	if err != nil {
		t.Fatal(err)
	}
	address := testutil.AllocateAddress()
	return config.Chassis{
		CardCount: cardCount, Fabric: netip.AddrPortFrom(address, 29000), API: netip.AddrPortFrom(address, 29100),
	}, credentials
}

// ListenAll returns the endpoints of a new chassis, indexed by member. They
// close when the test ends.
func ListenAll(t testing.TB, cardCount int) []*fabric.Endpoint {
	t.Helper()
	chassis, credentials := NewChassis(t, cardCount)
	var endpoints []*fabric.Endpoint
	for member := range fabric.CardMember(cardCount) {
		endpoint, err := fabric.Listen(chassis, member, credentials)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { endpoint.Close() })
		endpoints = append(endpoints, endpoint)
	}
	return endpoints
}
