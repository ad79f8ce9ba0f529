//go:build blackbox

package router

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// TestStableRoutesDuringChurn forwards packets for unchanged prefixes while the prefixes in the
// same FIB nodes come and go. No packet may take another port, and no stable route may be withdrawn.
func TestStableRoutesDuringChurn(t *testing.T) {
	r := newSerialRouter(t)
	stable, churning, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	r.config["policies"] = fields{"stable": []fields{{"match": fields{"as_path": "^64501$"}, "action": "accept"}}}
	observer.neighbor["export"], churning.neighbor["export"] = "stable", "reject"
	r.startRouter()
	var stablePrefixes, churnPrefixes [2][]netip.Prefix
	for family, prefixes := range [][]netip.Prefix{generatePrefixes(0, 400_000), generateIPv6Prefixes(0, 400_000)} {
		for index, prefix := range prefixes {
			if index%97 == 0 {
				stablePrefixes[family] = append(stablePrefixes[family], prefix)
			} else {
				churnPrefixes[family] = append(churnPrefixes[family], prefix)
			}
		}
		stable.announcePrefixes(stablePrefixes[family]...)
	}
	churning.announcePrefixes(netip.MustParsePrefix("0.0.0.0/0"))
	churning.announcePrefixes(netip.MustParsePrefix("::/0"))
	destinations := slices.Concat(stablePrefixes[:]...)
	waitForValue(t, "the number of routes at the observer", observer.countRoutes, len(destinations))

	var sentCount, changeCount atomic.Int64
	var receivedCounts [2]atomic.Int64
	for index, s := range []*speaker{stable, churning} {
		socket := s.listenUDP(packetPort)
		socket.SetReadBuffer(4 << 20)
		go func() {
			for buffer := make([]byte, 100); ; receivedCounts[index].Add(1) {
				if _, err := socket.Read(buffer); err != nil {
					return
				}
			}
		}()
	}
	deadline, sender := time.Now().Add(*testDuration), observer.listenUDP(packetPort)
	var tasks sync.WaitGroup
	for family, prefixes := range churnPrefixes {
		tasks.Go(func() {
			for random := rand.New(rand.NewPCG(*seed, uint64(family))); time.Now().Before(deadline); changeCount.Add(int64(2 * len(prefixes))) {
				random.Shuffle(len(prefixes), func(a, b int) { prefixes[a], prefixes[b] = prefixes[b], prefixes[a] })
				churning.sendGroups(prefixes, 20, func(int) wire.AttributeSet {
					return churning.buildAttributes(wire.GetFamily(prefixes[0]), 100_000+random.Uint32N(1<<30))
				})
				time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
				churning.sendWithdrawals(prefixes)
				time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
			}
		})
	}
	for ; time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		for range 64 {
			source, destination := observer.link.peerIPv4, destinations[rand.IntN(len(destinations))].Addr().Next()
			if destination.Is6() {
				source = observer.link.peerIPv6
			}
			sender.WriteToUDPAddrPort(wire.EncodeProbe(source, destination), netip.AddrPortFrom(observer.link.routerHost, packetPort))
			sentCount.Add(1)
		}
	}
	tasks.Wait()
	r.waitUntilIdle(stable, observer)
	t.Logf("%d route changes, %d packets sent, %d received\n%s", changeCount.Load(), sentCount.Load(), receivedCounts[0].Load(), r.describeCommand("show", "cards"))
	assertEqual(t, "the number of packets on the wrong port", receivedCounts[1].Load(), 0)
	assertEqual(t, "the number of deletions at the observer", observer.countDeletions(), 0)
	assertEqual(t, "the number of routes at the stable neighbor", stable.countRoutes(), 2)
	r.reportPanics()
}

// TestMaximumNeighborCount has 1,000 ports and 2,000 neighbors, and renames all ports in one commit.
func TestMaximumNeighborCount(t *testing.T) { runMaximumNeighborCount(t, false) }
func TestRenamingOfEveryPort(t *testing.T)  { runMaximumNeighborCount(t, true) }

func runMaximumNeighborCount(t *testing.T, renamesPorts bool) {
	const portCount = 1000
	r := newSerialRouter(t)
	r.setGracePeriod(120 * time.Second)
	expectedPorts := map[netip.Prefix]*speaker{}
	for index, prefix := range generatePrefixes(0, 2*portCount) {
		s := r.addSpeaker(uint32(100_000+index), speakerOptions{})
		owner := r.speakers[index%portCount]
		if owner != s {
			s.port, s.link.peerIPv4, s.neighbor["address"] = nil, owner.link.peerIPv4, owner.link.peerIPv6
		}
		s.announcePrefixes(prefix)
		expectedPorts[prefix] = owner
	}
	r.startRouter()
	r.enforceMemoryLimit(8 << 10)
	runStep := func(name string, step func()) {
		start := time.Now()
		step()
		waitUntil(t, time.Minute, name, func() bool {
			ports := r.getFIB()
			for prefix, owner := range expectedPorts {
				if ports[prefix] != owner.port["name"] {
					return false
				}
			}
			return !slices.ContainsFunc(r.speakers, func(s *speaker) bool { return s.countNonStaleRoutes() != len(r.speakers)-1 })
		})
		r.waitUntilReady()
		disconnectCount, deletionCount := 0, 0
		for _, s := range r.speakers {
			disconnectCount, deletionCount = disconnectCount+s.countDisconnects(), deletionCount+s.countDeletions()
		}
		t.Logf("%s: %v, epoch %d, %d closed sessions, %d deletions", name, time.Since(start), r.getRedundancy().Epoch.Counter, disconnectCount, deletionCount)
	}
	defer r.logWarnings(2)
	runStep("load", func() {})
	runStep("kill the active processor", r.forceTakeover)
	runStep("kill both processors", func() { r.killBothProcessors(); time.Sleep(2 * time.Second) })
	if renamesPorts {
		runStep("rename the ports", func() {
			for index, s := range r.speakers[:portCount] {
				s.port["name"] = fmt.Sprintf("renamed-%d", portCount-index)
			}
			r.commitConfig()
		})
	}
	r.reportPanics()
}
