//go:build blackbox

package router

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// TestFIBSizeOfIPv6HostRoutes announces 500,000 IPv6 host routes, an eighth of the default
// maximum_prefixes. They have random interface identifiers, and 250 share each /64. The router may
// install all of them or end that session. Either way, the cards' peak memory is bounded, and
// another neighbor keeps its session and its routes.
func TestFIBSizeOfIPv6HostRoutes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	runHostRoutes(t, true, func(int) uint64 { return random.Uint64() })
}

// TestFIBSizeOfIPv6HostRoutesControl has consecutive interface identifiers. The router must install all routes.
func TestFIBSizeOfIPv6HostRoutesControl(t *testing.T) {
	runHostRoutes(t, false, func(hostIndex int) uint64 { return uint64(hostIndex + 1) })
}

func runHostRoutes(t *testing.T, allowsReset bool, getIdentifier func(hostIndex int) uint64) {
	const routeCount, hostsPerSubnet = 500_000, 250
	r := newSerialRouter(t)
	feed, other, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	// The other neighbor announces two prefixes before the host routes, and one after them.
	otherPrefixes := []netip.Prefix{
		netip.MustParsePrefix("203.0.113.0/24"), netip.MustParsePrefix("2001:db8:8000::/48"), netip.MustParsePrefix("2001:db8:9000::/48"),
	}
	other.neighbor["export"] = "reject"
	other.announcePrefixes(otherPrefixes[0])
	other.announcePrefixes(otherPrefixes[1])
	r.exportOnlyProbePrefix(observer, otherPrefixes...)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 2)
	r.waitUntilIdle()
	feed.setOffline(true) // It does not reconnect after a reset.
	cardPIDs, otherIPv6Count := r.getCardPIDs(), r.countCardIPv6Prefixes(0)

	prefixes := make([]netip.Prefix, routeCount)
	for index := range prefixes {
		address := [16]byte{0x20, 0x01, 0x0d, 0xb8}
		wire.NetworkOrder.PutUint32(address[4:], uint32(index/hostsPerSubnet))
		wire.NetworkOrder.PutUint64(address[8:], getIdentifier(index%hostsPerSubnet))
		prefixes[index] = netip.PrefixFrom(netip.AddrFrom16(address), 128)
	}
	for chunk := range slices.Chunk(prefixes, 200) {
		feed.sendMessage(wire.EncodeAnnouncement(feed.buildAttributes(wire.AFIIPv6), chunk))
	}
	isFeedInstalled := func() bool {
		for slot := range defaultCardCount {
			if r.countCardIPv6Prefixes(slot) != otherIPv6Count+routeCount {
				return false
			}
		}
		return true
	}
	waitUntil(t, time.Minute, "all routes in each FIB, or the end of the feed's session", func() bool { return feed.countDisconnects() > 0 || isFeedInstalled() })
	other.announcePrefixes(otherPrefixes[2])
	otherIPv6Count++
	r.waitUntilIdle()
	time.Sleep(3 * time.Second)

	if (feed.countDisconnects() == 0 || !allowsReset) && !isFeedInstalled() {
		t.Errorf("a FIB lacks some of the %d routes, and the feed has %d closed sessions, expected all routes", routeCount, feed.countDisconnects())
	}
	if feed.countDisconnects() > 0 {
		assertEqual(t, "the receipt of a NOTIFICATION by the feed", feed.countNotifications() > 0, true)
		for slot := range defaultCardCount {
			assertEqual(t, "the IPv6 FIB size after the reset", r.countCardIPv6Prefixes(slot), otherIPv6Count)
		}
	}
	// At this size, eight cards take all of the router's 2 GiB.
	const limitMiB = 256
	for slot, pid := range cardPIDs {
		peakMiB := r.measurePeakResidentBytes(pid) / mebibyte
		t.Logf("card-%d had a peak of %d MiB resident, %d bytes for each route", slot, peakMiB, peakMiB*mebibyte/routeCount)
		if peakMiB > limitMiB {
			t.Errorf("card-%d had a peak of %d MiB resident with %d announced routes, expected at most %d MiB", slot, peakMiB, routeCount, limitMiB)
		}
		for _, prefix := range otherPrefixes {
			entries := queryJSON[fibEntry](r, "show", "fib", prefix.String(), "--card", fmt.Sprint(slot))
			if len(entries) != 1 || entries[0].Prefix != prefix || entries[0].Port != other.port["name"] {
				t.Errorf("card-%d has the entries %v for %v, expected one with %s", slot, entries, prefix, other.port["name"])
			}
		}
	}
	assertEqual(t, "the pids of the cards", r.getCardPIDs(), cardPIDs)
	assertEqual(t, "the observer's route count", observer.countRoutes(), len(otherPrefixes))
	assertEqual(t, "the number of routes that the observer deleted", observer.countDeletions(), 0)
	other.requireFirstSession()
	observer.requireFirstSession()
}

func (r *router) getCardPIDs() (pids [defaultCardCount]int) {
	for slot := range pids {
		pids[slot], _ = r.readPID(fmt.Sprint("card-", slot))
	}
	return pids
}

// countCardIPv6Prefixes returns the number of IPv6 entries in the FIB of the card in slot.
func (r *router) countCardIPv6Prefixes(slot int) int {
	r.t.Helper()
	var status struct {
		PrefixCount int `json:"ipv6_prefix_count"`
	}
	if err := json.Unmarshal([]byte(r.readAPI(len(processorNames)+slot, "/v1/card")), &status); err != nil {
		r.t.Fatalf("decode /v1/card of card-%d: %v", slot, err)
	}
	return status.PrefixCount
}
