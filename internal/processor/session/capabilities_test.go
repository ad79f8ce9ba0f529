package session_test

import (
	"testing"

	"nsfr/internal/wire/bgp"
)

func TestOpenOmitsCapabilitiesOnlyForANeighborWithout(t *testing.T) {
	connect := func(f *fixture, expectsCapabilities bool) *remote {
		f.t.Helper()
		neighbor := f.connectInbound()
		if neighbor.expectMessages("OPEN"); neighbor.open.HasExtensions() != expectsCapabilities {
			f.t.Fatalf("the OPEN is %+v, expectsCapabilities is %t", neighbor.open, expectsCapabilities)
		}
		return neighbor
	}
	refusal := bgp.NewNotification(bgp.UnsupportedParameter).Append(nil)
	runNamedFixture(t, "for one session", func(f *fixture) {
		f.start()
		connect(f, true).send(refusal)
		neighbor := connect(f, false)
		neighbor.send((&bgp.Open{AS: f.open.AS, RouterID: f.open.RouterID}).Append(nil), keepalive)
		f.expectCalls("establish")
		neighbor.close()
		f.expectCalls("close", "flush ipv4")
		connect(f, true)
	})
	runNamedFixture(t, "the next OPEN has capabilities", func(f *fixture) {
		f.start()
		connect(f, true).send(refusal)
		neighbor := connect(f, false)
		neighbor.send(f.open.Append(nil))
		neighbor.expectMessages("6/6")
		f.expectCalls()
		connect(f, true)
	})
	runNamedFixture(t, "the refusal follows capabilities", func(f *fixture) {
		f.start()
		connect(f, true).send(f.open.Append(nil), refusal)
		connect(f, true)
	})
}
