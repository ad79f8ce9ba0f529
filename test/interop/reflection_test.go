//go:build interop

package interop

import (
	"bytes"
	"net/netip"
	"slices"
	"syscall"
	"testing"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
	"nsfr/test/testbed"
)

func TestRouteReflection(t *testing.T) {
	runWithEach(t, func(t *testing.T, d daemon) {
		c := startChain(t, d, chainSettings{Internal: true})
		c.checkSwitchover(syscall.SIGKILL)
		c.checkDaemonRestart()
		routerID, daemonID := c.DaemonLink.Local[route.IPv4], c.DaemonLink.Remote[route.IPv4]
		c.monitor.checkReflectedRoutes(c.source, routerID, daemonID)
		c.source.checkReflectedRoutes(c.monitor, daemonID, routerID)
	}, bird, frr)
}

// checkReflectedRoutes verifies the attributes of the routes of origin, which
// have passed two route reflectors.
func (s *site) checkReflectedRoutes(origin *site, firstClusterID, secondClusterID netip.Addr) {
	s.T.Helper()
	parser := bgp.Parser{FourByteAS: true}
	for family, speaker := range s.speakers {
		routes := speaker.getRoutes()
		for _, prefix := range origin.prefixes[family] {
			var received bgp.Attributes
			actual := []byte(routes[prefix])
			testbed.RequireNoError(s.T, parser.ParseAttributes(actual, false, &received))
			attributes := bgp.Attributes{ASPath: received.ASPath, ClusterList: slices.Concat(secondClusterID.AsSlice(), firstClusterID.AsSlice())}
			attributes.SetLocalPreference(internalLocalPreference)
			attributes.SetMED(internalMED)
			attributes.SetOriginatorID(origin.speakers[family].routerID)
			if expected := attributes.Append(nil, true); !bytes.Equal(actual, expected) {
				s.T.Fatalf("%s has attributes %x, expected %x", prefix, actual, expected)
			}
		}
	}
}
