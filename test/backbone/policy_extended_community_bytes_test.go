//go:build interop

package backbone

import (
	"strings"
	"testing"

	"nsfr/test/testbed"
)

// An extended community in hexadecimal is sent as written. This one has the four-byte AS type (RFC 5668) and an AS below 65,536.
// BIRD, like a match on any other router, distinguishes it from the two-byte type.
func TestHexadecimalExtendedCommunityIsSentUnchanged(t *testing.T) {
	runHexadecimalCommunity(t, "0x0202000000640064", "(generic, 0x02020000, 0x00640064)")
}

func TestHexadecimalExtendedCommunityIsSentUnchangedControl(t *testing.T) {
	runHexadecimalCommunity(t, "0x0202000100640064", "(generic, 0x02020001, 0x00640064)")
}

func runHexadecimalCommunity(t *testing.T, community, birdCommunity string) {
	t.Parallel()
	e := connectEdgeNetwork(testbed.NewNamespace(t, "router"))
	testbed.StartRouter(e.router.Namespace, editConfig(t, edgeConfig, "export: accept", "export: tag")+
		`policies: {tag: [{set: {add_extended_communities: ["`+community+`"]}, action: accept}]}`)
	e.neighbor.StartBIRD(`router id 192.0.2.2;
protocol device {}
protocol bgp { local as 64501; neighbor 192.0.2.1 as 64500; connect delay time 1; ipv4 { import all; export none; }; }
`)
	const prefix = "10.1.0.0/24"
	var routes string
	testbed.WaitUntil(t, "BIRD has "+prefix, func() bool {
		routes, _ = e.neighbor.RunBIRDCommand("show route all") // It fails until BIRD listens.
		return strings.Contains(routes, prefix)
	})
	matches, err := e.neighbor.RunBIRDCommand("show route where " + birdCommunity + " ~ bgp_ext_community")
	testbed.RequireNoError(t, err)
	if !strings.Contains(matches, prefix) {
		t.Errorf("BIRD's route lacks the extended community %s:\n%s", community, routes)
	}
}
