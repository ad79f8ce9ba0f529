//go:build blackbox

package router

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

func getReflectorLoopback(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 255, 0, byte(index + 2)})
}

// addLoopbackReflectors adds two iBGP neighbors between loopbacks. A started router without BGP runs IS-IS for each of them.
func (r *router) addLoopbackReflectors(options speakerOptions) (reflectors [2]*speaker) {
	configureISIS := func(r *router, index int) {
		loopback := getReflectorLoopback(index)
		r.config["router_id"], r.config["loopback"] = loopback, fields{"ipv4": loopback, "ipv6": fmt.Sprint("2001:db8:fffe::", index+2)}
		r.config["isis"] = fields{"net": fmt.Sprintf("49.0001.0102.5500.000%d.00", index+2)}
	}
	configureISIS(r, -1)
	for index := range reflectors {
		options.routerID = getReflectorLoopback(index)
		s := r.addSpeaker(routerAS, options)
		s.neighbor["address"], s.neighbor["update_source"] = getReflectorLoopback(index), "loopback"
		s.port["isis"], reflectors[index] = fields{}, s

		peer := newSerialRouter(r.t)
		configureISIS(peer, index)
		peer.extraPorts = []fields{{
			"name": "core", "bfd": fields{"disabled": true}, "isis": fields{},
			"ipv4":      fields{"address": s.link.peerIPv4, "peer": s.link.localIPv4},
			"ipv6":      fields{"address": s.link.peerIPv6, "peer": s.link.localIPv6},
			"transport": link{routerHost: s.link.speakerHost, speakerHost: s.link.routerHost}.buildTransport(packetPort),
		}}
		peer.startRouter()
	}
	return reflectors
}

// TestTakeoverReturnsToExpiringReflector switches over repeatedly after the stale routes of an absent reflector have given
// way to the other reflector's copies. No route changes, so the FIB must not change, and the customer must get no UPDATE.
func TestTakeoverReturnsToExpiringReflector(t *testing.T) { runTakeoversBeforeReflectorExpiry(t, true) }

// TestTakeoverReturnsToExpiringReflectorControl switches over before the last quarter of the grace period.
func TestTakeoverReturnsToExpiringReflectorControl(t *testing.T) {
	runTakeoversBeforeReflectorExpiry(t, false)
}

func runTakeoversBeforeReflectorExpiry(t *testing.T, isInLastQuarter bool) {
	// The first successor has followed the change of the best paths. Each later one has copied the paths after it.
	const prefixCount, switchoverCount, gracePeriod = 20_000, 4, 4 * time.Minute
	restartTime, expectedReason := gracePeriod, "lowest neighbor address"
	if isInLastQuarter {
		restartTime, expectedReason = gracePeriod/4, "copy that is not about to expire"
	}
	r := newRouter(t)
	r.setGracePeriod(gracePeriod)
	reflectors := r.addLoopbackReflectors(speakerOptions{restartTime: restartTime})
	customer := r.addSpeaker(64501, speakerOptions{})
	prefixes := generatePrefixes(0, prefixCount)
	for index, s := range reflectors {
		attributes := wire.BuildAttributes(getReflectorLoopback(1), true, wire.EncodeASPath(4, 3356))
		attributes[wire.AttributeOriginatorID] = wire.Attribute{Flags: wire.FlagOptional, Value: []byte{10, 255, 0, 9}}
		attributes[wire.AttributeClusterList] = wire.Attribute{Flags: wire.FlagOptional, Value: getReflectorLoopback(index).AsSlice()}
		s.announceRoutes(attributes, prefixes...)
	}
	r.startRouter()
	waitUntil(t, time.Minute, "the table at the customer", func() bool { return customer.countRoutes() == prefixCount })
	r.waitUntilIdleAndReady()
	reflectors[0].disconnectSession()
	waitUntil(t, defaultTimeout, "a best path with the reason "+expectedReason, func() bool {
		return strings.Contains(r.describeRoute(prefixes[0]), expectedReason)
	})
	r.waitUntilIdleAndReady()

	countAnnouncements := func() int { return readState(customer, func(state *speakerState) int { return state.announcedCount }) }
	countFIBChanges := func() int { return int(r.getMetrics(len(processorNames))["nsfr_fib_changes_total"]) }
	announcedCount, changeCount := countAnnouncements(), countFIBChanges()
	for range switchoverCount {
		r.runCommand("switchover", "--wait")
		r.waitUntilIdleAndReady()
		if countFIBChanges() != changeCount {
			break
		}
	}
	customer.requireFirstSession()
	assertEqual(t, "the number of FIB changes on card 0", countFIBChanges()-changeCount, 0)
	assertEqual(t, "the number of unchanged routes that the customer was sent", countAnnouncements()-announcedCount, 0)
}
