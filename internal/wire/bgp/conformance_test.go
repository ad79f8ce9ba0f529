package bgp

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"nsfr/internal/wire/route"
)

func TestRouterTreatsASSetsAsWithdrawn(t *testing.T) {
	const twoBytePath = "400208 0203 fbf9 5ba0 5ba0"
	for name, test := range map[string]struct {
		fourByteAS bool
		attributes string
	}{
		"AS_PATH":                   {true, "400210 0201 0000fbf9 0102 0000fbfe 0000fbff"},
		"two-byte AS_PATH":          {false, "40020a 0201 fbf9 0102 fbfe fbff"},
		"AS4_PATH":                  {false, twoBytePath + "c0110a 0102 00010000 00010001"},
		"AS_CONFED_SET in AS4_PATH": {false, twoBytePath + "c0110c 0401 00010000 0201 00010001"},
	} {
		message := buildUpdate(originHex + nextHopHex + test.attributes)
		router := &Parser{FourByteAS: test.fourByteAS, LocalAS: 64500}
		if err := router.ParseUpdate(message, new(Update)); !IsTreatAsWithdraw(err) {
			t.Errorf("%s: got %v, expected treat-as-withdraw", name, err)
		}
		if err := router.ParseUpdate(buildUpdate(originHex+nextHopHex+"400200"), new(Update)); err != nil {
			t.Errorf("%s: the next UPDATE got %v", name, err)
		}
		withdrawal := AppendUpdate(nil, decodeHex("18 c63364"), decodeHex(originHex+test.attributes), nil)
		if err := router.ParseUpdate(withdrawal, new(Update)); getErrorCode(err) != 0 {
			t.Errorf("%s: an UPDATE that announces nothing got %v", name, err)
		}
		if err := (&Parser{FourByteAS: test.fourByteAS}).ParseUpdate(message, new(Update)); err != nil {
			t.Errorf("%s: a parser without LocalAS got %v", name, err)
		}
	}
}

func TestAS4PathLosesOnlyItsConfederationSegments(t *testing.T) {
	checkCanonicalBlock(t, new(Parser),
		originHex+"400206 0202 fbf5 5ba0"+nextHopHex+"c0110c 0301 0000fc00 0201 00010000",
		originHex+"40020c 0201 0000fbf5 0201 00010000")
}

func TestTwoBytePathThatCannotBeWidenedIsTreatedAsWithdrawn(t *testing.T) {
	segment := append([]byte{byte(SegmentSequence), 255}, bytes.Repeat([]byte{0xfb, 0xf5}, 255)...)
	for _, test := range []struct {
		segmentCount, communityCount int
		isWithdrawn                  bool
	}{{65, 1, true}, {60, 2000, true}, {60, 1, false}} {
		block := AppendAttribute(decodeHex(originHex+nextHopHex), FlagTransitive, AttributeASPath, bytes.Repeat(segment, test.segmentCount))
		block = AppendAttribute(block, optionalTransitive, AttributeCommunities, bytes.Repeat([]byte{1}, 4*test.communityCount))
		err := new(Parser).ParseUpdate(AppendUpdate(nil, nil, block, decodeHex("18 c63364")), new(Update))
		if IsTreatAsWithdraw(err) != test.isWithdrawn || getErrorCode(err) != 0 {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}

func TestLinkLocalNextHop(t *testing.T) {
	for _, test := range []struct {
		first            string
		prefersLinkLocal bool
		expected         string
	}{
		{"2001:db8::2", false, "2001:db8::2"},
		{"2001:db8::2", true, "fe80::2"},
		{"::", false, "fe80::2"},
		{"fe80::2", true, "fe80::2"},
	} {
		nextHop := slices.Concat(netip.MustParseAddr(test.first).AsSlice(), netip.MustParseAddr("fe80::2").AsSlice())
		message := AppendAnnouncement(nil, route.IPv6, nextHop, decodeHex(originHex+pathHex), decodeHex("20 20010db8"))
		var update Update
		err := (&Parser{FourByteAS: true, PrefersLinkLocal: test.prefersLinkLocal}).ParseUpdate(message, &update)
		if actual, _ := netip.AddrFromSlice(update.Announced[1].NextHop); err != nil || actual.String() != test.expected {
			t.Errorf("%+v: got %s (error %v)", test, actual, err)
		}
	}
}

func TestLinkLocalAddressIsSentInBothFields(t *testing.T) {
	const address = "fe800000000000000000000000000001"
	prefixes := []route.Prefix{route.MustParsePrefix("2001:db8::/32")}
	actual := AppendAnnouncements(nil, netip.MustParseAddr("fe80::1%eth0"), decodeHex(originHex), prefixes, MaxMessageLength)
	expected := buildMessage(TypeUpdate, "0000 0032 900e002a 000201 20"+address+address+"00 20 20010db8"+originHex)
	if !bytes.Equal(actual, expected) {
		t.Errorf("got %x, expected %x", actual, expected)
	}
}

func TestReservedFieldOfRouteRefreshIsIgnoredWithoutEnhancedRefresh(t *testing.T) {
	refresh, isSupported, err := ParseRouteRefresh(buildMessage(TypeRouteRefresh, "0001 07 01"))
	if err != nil || !isSupported || !refresh.IsRequest(false) || refresh.IsRequest(true) {
		t.Errorf("got %+v, %t, %v", refresh, isSupported, err)
	}
}

func TestUnsupportedFamiliesListsTheCapabilities(t *testing.T) {
	actual := NewUnsupportedFamilies(route.NewFamilySet(route.IPv4, route.IPv6)).Append(nil)
	if expected := buildMessage(TypeNotification, "0207 0104 00010001 0104 00020001"); !bytes.Equal(actual, expected) {
		t.Errorf("got %x, expected %x", actual, expected)
	}
}

func TestNotificationShowsTheShutdownCommunication(t *testing.T) {
	shutdown := NewNotification(AdministrativeShutdown, []byte("\x0cback at 2\n\x1b!")...)
	for notification, expected := range map[*Notification]string{
		shutdown:                                      `NOTIFICATION 6/2 administrative shutdown: "back at 2\n\x1b!"`,
		shutdown.WrapInHardReset():                    `NOTIFICATION 6/9 hard reset (6/2 administrative shutdown: "back at 2\n\x1b!")`,
		NewNotification(AdministrativeReset, 0):       "NOTIFICATION 6/4 administrative reset",
		NewNotification(AdministrativeReset, 9, 'a'):  "NOTIFICATION 6/4 administrative reset: malformed text 0961",
		NewNotification(AdministrativeReset, 1, 0xff): "NOTIFICATION 6/4 administrative reset: malformed text 01ff",
	} {
		if actual := notification.Error(); actual != expected {
			t.Errorf("got %s, expected %s", actual, expected)
		}
	}
}
