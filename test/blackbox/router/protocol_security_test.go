//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// TestInteropIPv6SessionProtection checks TCP MD5 and TTL security on both connection directions.
func TestInteropIPv6SessionProtection(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]string{
		"Correct":       `password "example-key"; ttl security on;`,
		"WrongPassword": `password "other-key"; ttl security on;`,
		"NoPassword":    `ttl security on;`,
		"LowHopLimit":   `password "example-key";`,
	} {
		for index := range 4 {
			isLinkLocal, isPassive := index&1 != 0, index&2 != 0
			t.Run(fmt.Sprintf("%s,linkLocal=%v,passive=%v", name, isLinkLocal, isPassive), func(t *testing.T) {
				r := newRouter(t)
				observer, d := r.addSpeaker(64501, speakerOptions{}), r.addDaemon()
				neighbor := fields{"address": d.peerIPv6, "as": daemonAS, "import": "accept", "password": "example-key", "ttl_security": true, "passive": isPassive}
				birdNeighbor := "neighbor $ROUTER6 as 64500; local as 64510;"
				if isLinkLocal {
					runProgram(t, "sh", "-ec", d.expandText("ip address add fe80::1/64 dev $LINK nodad; ip -n $LINK address add fe80::2/64 dev $LINK"))
					d.port["ipv6"], neighbor["address"] = fields{"address": "fe80::1%" + d.name, "peer": "fe80::2"}, "fe80::2"
					birdNeighbor = `neighbor fe80::1 as 64500; local fe80::2 as 64510; interface "$LINK";`
				}
				if d.neighbors = []fields{neighbor}; !isPassive {
					birdNeighbor += " passive on;"
				}
				d.startBIRD(nil, "disabled on;", `protocol static { ipv6; route 2001:db8:1::/48 blackhole; }
protocol bgp { `+birdNeighbor+options+` connect delay time 1; connect retry time 2; ipv6 { import all; export all; }; }`)
				r.startRouter()
				assertEqual(t, "whether the route arrived", pollCondition(8*time.Second, func() bool { return observer.countRoutes() == 1 }), name == "Correct")
			})
		}
	}
}
