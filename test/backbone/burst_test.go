//go:build interop

package backbone

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"nsfr/test/testbed"
)

// burstNeighbor is the router's line of neighbors for a burstSource.
const burstNeighbor = "  - {address: 198.51.100.2, as: 64502, import: accept}\n"

// getBurstInterface returns the router's line of interfaces for a burstSource.
func getBurstInterface(card int) string {
	return fmt.Sprintf("  - {name: feed, card: %d, device: feed, ipv4: 198.51.100.1/24, bfd: {disabled: true}}\n", card)
}

// burstSource is BIRD without graceful restart. It announces routeCount routes that no packet uses.
type burstSource struct {
	*testbed.Namespace
	routeCount int
}

func connectBurstSource(router *testbed.Namespace, routeCount int) burstSource {
	source := testbed.NewNamespace(router.T, "source")
	testbed.Connect("feed", source, router)
	source.AddAddresses("feed", "198.51.100.2/24")
	var routes strings.Builder
	for index := range routeCount {
		fmt.Fprintf(&routes, "route 100.%d.%d.0/24 blackhole;\n", index/256, index%256)
	}
	source.StartBIRD(`log stderr all; router id 198.51.100.2; protocol device {} protocol static burst { ipv4; ` + routes.String() + `}
protocol bgp feed { local as 64502; neighbor 198.51.100.1 as 64500; connect delay time 1; error wait time 1, 1; graceful restart off;
  ipv4 { import all; export all; }; }`)
	return burstSource{source, routeCount}
}

// waitForRoutes waits until the BIRD in neighbor has routeCount routes of the source.
func (s burstSource) waitForRoutes(neighbor *testbed.Namespace, routeCount int) {
	s.T.Helper()
	testbed.WaitUntil(s.T, fmt.Sprintf("the neighbor has %d routes of the source", routeCount), func() bool {
		output, _ := neighbor.RunBIRDCommand("show route table master4 where bgp_path.last = 64502 count") // An error has no count.
		return strings.Contains(output, fmt.Sprintf("\n%d of ", routeCount))
	})
}

// startBurst withdraws and announces all routes four times a second. After stop they are announced.
func (s burstSource) startBurst() (stop func()) {
	stopped := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(250 * time.Millisecond):
				_, _ = s.RunBIRDCommand("restart burst") // The test checks the routes.
			}
		}
	})
	stop = sync.OnceFunc(func() {
		close(stopped)
		group.Wait()
	})
	s.T.Cleanup(stop)
	return stop
}
