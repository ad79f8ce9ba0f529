//go:build blackbox

package router

import (
	"fmt"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/bgp"
	"nsfr/test/blackbox/wire"
)

// checkIdleTime measures how long a session stays down after it has exceeded maximum_prefixes.
func checkIdleTime(t *testing.T, hasSwitchover bool) {
	r := newRouter(t)
	offender, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	offender.neighbor["maximum_prefixes"] = 50_000
	r.startRouter()
	offender.announcePrefixes(generatePrefixes(0, 60_000)...)
	waitForValue(t, "the offender's disconnect count", offender.countDisconnects, 1)
	resetTime := time.Now()
	waitForValue(t, "the observer's route count", observer.countRoutes, 0)
	time.Sleep(2 * time.Second)
	if hasSwitchover {
		r.runCommand("switchover", "--wait")
	}
	if pollCondition(20*time.Second, func() bool { return offender.countOpens() > 1 }) {
		t.Errorf("the router accepted a new session %v after the reset, expected 60 s", time.Since(resetTime).Round(100*time.Millisecond))
	}
}

func TestMaximumPrefixIdleTimeSurvivesSwitchover(t *testing.T)        { checkIdleTime(t, true) }
func TestMaximumPrefixIdleTimeSurvivesSwitchoverControl(t *testing.T) { checkIdleTime(t, false) }

// checkAttributeLimit sends 100,000 UPDATEs of 5 prefixes with only 5,000 distinct attribute sets, 280 kB on the wire.
func checkAttributeLimit(t *testing.T, getSetIndex func(updateIndex int) int) {
	const updateCount, limit = 100_000, 1_000_000
	r := newSerialRouter(t)
	source, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	source.neighbor["maximum_attribute_bytes"] = limit
	r.startRouter()
	var messages []byte
	for index := range updateCount {
		attributes := source.buildAttributes(wire.AFIIPv4, 174, 3356, 200_000, 100_000+uint32(getSetIndex(index)))
		attributes[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: encodeWords(174<<16|1, 174<<16|2, 3356<<16|1, 3356<<16|2)}
		messages = append(messages, wire.EncodeAnnouncement(attributes, generatePrefixes(5*index, 5))...)
	}
	source.sendMessage(messages)
	if !pollCondition(5*time.Second, func() bool { return observer.countRoutes() == 5*updateCount }) || source.countDisconnects() > 0 {
		t.Errorf("the observer has %d routes, expected %d\n%s", observer.countRoutes(), 5*updateCount, r.describeCommand("show", "bgp", "neighbor", source.link.peerIPv4.String()))
	}
}

func TestAttributeLimitCountsDistinctSets(t *testing.T) {
	checkAttributeLimit(t, func(updateIndex int) int { return updateIndex % 5000 })
}

// The control sends the same sets in another order.
func TestAttributeLimitCountsDistinctSetsControl(t *testing.T) {
	checkAttributeLimit(t, func(updateIndex int) int { return updateIndex / 20 })
}

func TestStoppedRouterSendsCease(t *testing.T) {
	t.Parallel()
	for index := range 6 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			r := newRouter(t)
			r.config["bgp"].(fields)["nonstop_routing"] = index%2 == 0
			for speakerIndex := range 30 {
				r.addSpeaker(uint32(64501+speakerIndex), speakerOptions{noNotificationBit: speakerIndex%2 == 0}).announcePrefixes(generatePrefixes(1000*speakerIndex, 1000)...)
			}
			r.startRouter()
			r.waitUntilReady()
			if index >= 2 {
				r.forceTakeover()
			}
			if index >= 4 {
				r.stopSupervisor(syscall.SIGKILL)
				r.startSupervisor()
			}
			time.Sleep(2 * time.Second)
			r.stopSupervisor(syscall.SIGTERM)
			time.Sleep(time.Second)
			for _, s := range r.speakers {
				assertEqual(t, "the NOTIFICATION count", s.countNotifications(), 1)
			}
		})
	}
}

func encodeAttributes(attributes wire.AttributeSet) []byte {
	return wire.EncodeAnnouncement(attributes, nil)[wire.HeaderSize+4:]
}

func encodeReach(family byte, nextHop netip.Addr, prefixes ...netip.Prefix) []byte {
	return wire.AppendAttribute(nil, wire.AttributeMPReach, wire.FlagOptional,
		slices.Concat([]byte{0, family, wire.SAFIUnicast, byte(nextHop.BitLen() / 8)}, nextHop.AsSlice(), []byte{0}, wire.EncodePrefixes(prefixes)))
}

func encodeUnreach(family byte, prefixes ...netip.Prefix) []byte {
	return wire.AppendAttribute(nil, wire.AttributeMPUnreach, wire.FlagOptional, append([]byte{0, family, wire.SAFIUnicast}, wire.EncodePrefixes(prefixes)...))
}

func TestMixedUpdateEncodings(t *testing.T) {
	r := newRouter(t)
	source, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	r.startRouter()
	ipv4, ipv6 := generatePrefixes(0, 4), generateIPv6Prefixes(0, 4)
	source.announcePrefixes(ipv4[0])
	source.announcePrefixes(ipv6[0])
	waitForValue(t, "the route count", observer.countRoutes, 2)

	// A malformed attribute does not hide the MP_UNREACH_NLRI of the same UPDATE.
	malformed := source.buildAttributes(wire.AFIIPv4)
	malformed[wire.AttributeOrigin] = wire.Attribute{Flags: wire.FlagTransitive, Value: []byte{7}}
	source.sendMessage(wire.EncodeUpdate(nil, append(encodeAttributes(malformed), encodeUnreach(wire.AFIIPv6, ipv6[0])...), wire.EncodePrefixes(ipv4[:1])))
	waitForValue(t, "the route count", observer.countRoutes, 0)

	// A prefix that one UPDATE withdraws and announces is announced, in each combination of encodings.
	valid := encodeAttributes(source.buildAttributes(wire.AFIIPv4))
	source.sendMessage(wire.EncodeUpdate(wire.EncodePrefixes(ipv4[:1]), valid, wire.EncodePrefixes(ipv4[:1])))
	source.sendMessage(wire.EncodeUpdate(nil, slices.Concat(valid, encodeUnreach(wire.AFIIPv4, ipv4[1])), wire.EncodePrefixes(ipv4[1:2])))
	source.sendMessage(wire.EncodeUpdate(wire.EncodePrefixes(ipv4[2:3]), slices.Concat(valid, encodeReach(wire.AFIIPv4, source.link.peerIPv4, ipv4[2])), nil))
	source.sendMessage(wire.EncodeUpdate(nil, slices.Concat(encodeReach(wire.AFIIPv6, source.link.peerIPv6, ipv6[1]), encodeUnreach(wire.AFIIPv6, ipv6[1]), valid), wire.EncodePrefixes(ipv4[3:])))
	waitForValue(t, "the route count", observer.countRoutes, 5)
	r.waitUntilReady()
	r.forceTakeover()
	assertEqual(t, "the route count", observer.countRoutes(), 5)
	source.requireFirstSession()

	// An attribute error without any announced prefix resets the session (RFC 7606 section 5.2).
	source.sendMessage(wire.EncodeUpdate(nil, []byte{wire.FlagTransitive, wire.AttributeOrigin, 32, 0}, nil))
	waitForValue(t, "the NOTIFICATION count", source.countNotifications, 1)
	observer.requireFirstSession()
}

// checkPatternIsRefused requires that `config check` refuses each pattern in an accepting term.
func checkPatternIsRefused(t *testing.T, patterns ...string) {
	r := newRouter(t)
	source, observer := r.addSpeaker(64503, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	observer.neighbor["export"] = "reject"
	source.announceRoutes(source.buildAttributes(wire.AFIIPv4, 3356, 2914), generatePrefixes(0, 1)...)
	r.startRouter()
	observer.neighbor["export"] = "to-peer"
	for _, pattern := range patterns {
		r.config["policies"] = fields{"to-peer": []fields{{"match": fields{"as_path": pattern}, "action": "accept"}}}
		if _, err := r.tryCommand("config", "commit", r.writeConfig()); err == nil {
			time.Sleep(500 * time.Millisecond)
			t.Errorf("the commit accepted as_path %q, expected a refusal; %d of 1 routes with the path 64503 3356 2914 are exported", pattern, observer.countRoutes())
		}
	}
}

func TestPatternThatMatchesEveryPathIsRefused(t *testing.T) {
	checkPatternIsRefused(t, ".*_(174|)_.*", ".*__.*", "^(64501|)(_[0-9]+)*$", "[1-1023]")
}

func TestPatternThatMatchesEveryPathIsRefusedControl(t *testing.T) {
	checkPatternIsRefused(t, "_(174|)_", "__", "^(64501|)_", "[64512-65534]")
}

// TestBlockedOutputEndsSession takes more than 8 minutes. The neighbor sends KEEPALIVEs and reads nothing.
func TestBlockedOutputEndsSession(t *testing.T) {
	r := newRouter(t)
	source, blocked := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{isOffline: true, readBytesPerSecond: 1})
	r.startRouter()
	source.announceTable(generatePrefixes(0, 100_000))
	connection, err := blocked.buildEndpoint(blocked.getOptions()).Dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	connection.Write(append(wire.EncodeOpen(blocked.buildOpen(blocked.getOptions())), wire.EncodeKeepalive()...))
	go bgp.SendKeepalives(t.Context(), connection, 10*time.Second)
	waitForValue(t, "the state", func() string { return r.getNeighbor(blocked).State }, "Established")
	startTime := time.Now()
	for time.Since(startTime) < 11*time.Minute && r.getNeighbor(blocked).State == "Established" {
		time.Sleep(2 * time.Second)
	}
	t.Logf("after %v:\n%s", time.Since(startTime), r.describeCommand("show", "bgp", "neighbor", blocked.link.peerIPv4.String()))
	assertEqual(t, "the duration of the session", time.Since(startTime).Round(time.Minute), 8*time.Minute)
}
