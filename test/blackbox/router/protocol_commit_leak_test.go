//go:build blackbox

package router

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// announceTable announces the prefixes in groups of 5, each group with its own AS path.
func (s *speaker) announceTable(prefixes []netip.Prefix) {
	var messages []byte
	for index := 0; index < len(prefixes); index += 5 {
		attributes := s.buildAttributes(wire.AFIIPv4, 1000+uint32(index%97), 100_000+uint32(index))
		messages = append(messages, wire.EncodeAnnouncement(attributes, prefixes[index:min(index+5, len(prefixes))])...)
	}
	s.sendMessage(messages)
}

// startAnnouncementCounter counts the prefixes for which isCounted holds in the speaker's further UPDATEs.
func (s *speaker) startAnnouncementCounter(isCounted func(netip.Prefix) bool) *atomic.Int64 {
	var count atomic.Int64
	s.setOptions(func(options *speakerOptions) {
		options.onUpdate = func(update wire.UpdateMessage) {
			for _, prefix := range update.Announced {
				if isCounted(prefix) {
					count.Add(1)
				}
			}
		}
	})
	return &count
}

// checkNewOriginatedRoutes originates internal prefixes, and adds them to the list that the export policy toward the transit rejects.
func checkNewOriginatedRoutes(t *testing.T, usesTwoCommits bool) {
	const tableSize, commitCount = 200_000, 10
	r := newSerialRouter(t)
	transit, internal := r.addSpeaker(64503, speakerOptions{}), r.addSpeaker(routerAS, speakerOptions{})
	internalPrefixes := []netip.Prefix{netip.MustParsePrefix("172.16.255.0/24")}
	r.config["prefix_lists"] = fields{"internal": internalPrefixes}
	r.config["policies"] = fields{
		"reject-internal": []fields{{"match": fields{"prefix_list": "internal"}, "action": "reject"}, {"action": "accept"}},
	}
	transit.neighbor["import"], transit.neighbor["export"] = "reject-internal", "reject-internal"
	r.startRouter()
	transit.announceTable(generatePrefixes(0, tableSize))
	waitForValue(t, "the internal neighbor's route count", internal.countRoutes, tableSize)

	leakCount := transit.startAnnouncementCounter(func(netip.Prefix) bool { return true })
	var routes []fields
	for index := range commitCount {
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{172, 16, byte(index), 0}), 24)
		internalPrefixes = append(internalPrefixes, prefix)
		r.config["prefix_lists"] = fields{"internal": internalPrefixes}
		if usesTwoCommits {
			r.commitConfig()
			time.Sleep(500 * time.Millisecond)
		}
		routes = append(routes, fields{"prefix": prefix, "discard": true, "originate": true})
		r.config["routes"] = routes
		r.commitConfig()
		internal.waitForRoute(prefix)
		time.Sleep(500 * time.Millisecond)
	}
	assertEqual(t, "the number of internal prefixes announced to the transit", leakCount.Load(), 0)
}

func TestCommitDoesNotLeakNewOriginatedRoute(t *testing.T)        { checkNewOriginatedRoutes(t, false) }
func TestCommitDoesNotLeakNewOriginatedRouteControl(t *testing.T) { checkNewOriginatedRoutes(t, true) }

// checkNewTransitTag replaces an export filter by AS path with one by community, which the import policy
// of the same commit adds. Neither the old nor the new config sends a route of the transit to the peer.
func checkNewTransitTag(t *testing.T, usesTwoCommits bool) {
	const tableSize = 500_000
	r := newSerialRouter(t)
	transit, peer := r.addSpeaker(64503, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	internal := r.addSpeaker(routerAS, speakerOptions{})
	policies := fields{
		"from-transit": []fields{{"set": fields{"local_preference": 80}, "action": "accept"}},
		"to-peer":      []fields{{"match": fields{"as_path": "^64503_"}, "action": "reject"}, {"action": "accept"}},
	}
	r.config["policies"], transit.neighbor["import"], peer.neighbor["export"] = policies, "from-transit", "to-peer"
	r.startRouter()
	transit.announceTable(generatePrefixes(0, tableSize))
	waitForValue(t, "the internal neighbor's route count", internal.countRoutes, tableSize)
	r.waitUntilReady()

	leakCount := peer.startAnnouncementCounter(func(netip.Prefix) bool { return true })
	policies["from-transit"] = []fields{{"set": fields{"local_preference": 80, "add_communities": []string{"64500:300"}}, "action": "accept"}}
	if usesTwoCommits {
		r.commitConfig()
		time.Sleep(3 * time.Second)
	}
	policies["to-peer"] = []fields{{"match": fields{"communities": []string{"64500:300"}}, "action": "reject"}, {"action": "accept"}}
	r.commitConfig()
	time.Sleep(4 * time.Second)
	assertEqual(t, "the peer's final route count", peer.countRoutes(), 0)
	assertEqual(t, "the number of transit routes announced to the peer", leakCount.Load(), 0)
}

func TestCommitDoesNotLeakTransitRoutes(t *testing.T)        { checkNewTransitTag(t, false) }
func TestCommitDoesNotLeakTransitRoutesControl(t *testing.T) { checkNewTransitTag(t, true) }

// checkTagChange changes the community that marks customer routes in the import and the export policy.
// Both configs export every customer route to the transit, with the same attributes.
func checkTagChange(t *testing.T, usesSeveralCommits bool) {
	const tableSize, customerRouteCount = 200_000, 1000
	r := newSerialRouter(t)
	customer, transit := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	setPolicies := func(customerTag, transitTag string, exportedTags ...string) {
		r.config["policies"] = fields{
			"from-customer": []fields{{"set": fields{"add_communities": []string{customerTag}}, "action": "accept"}},
			"from-transit":  []fields{{"set": fields{"remove_communities": slices.Clone(exportedTags), "add_communities": []string{transitTag}}, "action": "accept"}},
			"to-transit":    []fields{{"match": fields{"communities": exportedTags}, "set": fields{"remove_communities": exportedTags}, "action": "accept"}},
		}
	}
	setPolicies("64500:100", "64500:300", "64500:100")
	customer.neighbor["import"], transit.neighbor["import"], transit.neighbor["export"] = "from-customer", "from-transit", "to-transit"
	r.startRouter()
	transit.announceTable(generatePrefixes(0, tableSize))
	customer.announceTable(generatePrefixes(tableSize, customerRouteCount))
	waitForValue(t, "the customer's route count", customer.countRoutes, tableSize)
	waitForValue(t, "the transit's route count", transit.countRoutes, customerRouteCount)

	if usesSeveralCommits {
		for _, customerTag := range []string{"64500:100", "64500:1100"} {
			setPolicies(customerTag, "64500:300", "64500:100", "64500:1100")
			r.commitConfig()
			time.Sleep(time.Second)
		}
	}
	setPolicies("64500:1100", "64500:300", "64500:1100")
	r.commitConfig()
	time.Sleep(3 * time.Second)
	assertEqual(t, "the transit's final route count", transit.countRoutes(), customerRouteCount)
	assertEqual(t, "the number of customer routes withdrawn from the transit", transit.countDeletions(), 0)
}

func TestCommitDoesNotWithdrawUnchangedRoutes(t *testing.T)        { checkTagChange(t, false) }
func TestCommitDoesNotWithdrawUnchangedRoutesControl(t *testing.T) { checkTagChange(t, true) }
