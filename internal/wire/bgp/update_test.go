package bgp

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	gobgp "github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"pgregory.net/rapid"

	"nsfr/internal/wire/route"
)

func drawList(t *rapid.T, label string, elementSize, minCount, maxCount int) []byte {
	size := elementSize * rapid.IntRange(minCount, maxCount).Draw(t, label+" count")
	return rapid.SliceOfN(rapid.ByteMin(1), size, size).Draw(t, label)
}

func drawAttributes(t *rapid.T) *Attributes {
	attributes := &Attributes{
		Present: AttributeSet(rapid.Uint64().Draw(t, "present")),
		Origin:  Origin(rapid.IntRange(0, 2).Draw(t, "origin")),
		MED:     1, LocalPreference: 2, OriginatorID: 3,
		ASPath:           AppendASSequence(nil, rapid.SliceOfN(rapid.Uint32Min(1), 0, 300).Draw(t, "path")...),
		Aggregator:       drawList(t, "aggregator", 8, 0, 1),
		Communities:      drawList(t, "communities", 4, 0, 80),
		ClusterList:      drawList(t, "cluster list", 4, 0, 3),
		LargeCommunities: drawList(t, "large communities", 12, 0, 30),
	}
	if members := drawList(t, "AS set", 4, 0, 3); len(members) > 0 {
		attributes.ASPath = append(append(attributes.ASPath, byte(SegmentSet), byte(len(members)/4)), members...)
	}
	return attributes
}

func drawPrefixes(t *rapid.T, family route.Family) []route.Prefix {
	prefixes := make([]route.Prefix, rapid.IntRange(1, 600).Draw(t, "prefix count"))
	for index := range prefixes {
		address, _ := netip.AddrFromSlice(drawList(t, "address", int(family.MaxLength()/8), 1, 1))
		prefixes[index] = route.PrefixFrom(netip.PrefixFrom(address, rapid.IntRange(0, address.BitLen()).Draw(t, "length")))
	}
	return prefixes
}

// decodedRoutes is what a decoder finds in a run of UPDATEs.
type decodedRoutes struct {
	withdrawn, announced []route.Prefix
	nextHop              netip.Addr
	// attributes is the block of the last announcement without its next hop.
	attributes []byte
}

func (d *decodedRoutes) addWithGoBGP(t *rapid.T, message []byte, fourByteAS bool) {
	options := &gobgp.MarshallingOption{Use2ByteAS: !fourByteAS}
	decoded, err := gobgp.ParseBGPMessage(message, options)
	if err != nil {
		t.Fatalf("GoBGP rejects %x: %v", message, err)
	}
	update := decoded.Body.(*gobgp.BGPUpdate)
	withdrawn, announced, block := update.WithdrawnRoutes, update.NLRI, []byte(nil)
	for _, attribute := range update.PathAttributes {
		switch attribute := attribute.(type) {
		case *gobgp.PathAttributeNextHop:
			d.nextHop = attribute.Value
		case *gobgp.PathAttributeMpReachNLRI:
			d.nextHop, announced = attribute.Nexthop, attribute.Value
		case *gobgp.PathAttributeMpUnreachNLRI:
			withdrawn = attribute.Value
		default:
			encoded, err := attribute.Serialize(options)
			if err != nil {
				t.Fatal(err)
			}
			block = append(block, encoded...)
		}
	}
	for _, entry := range withdrawn {
		d.withdrawn = append(d.withdrawn, route.MustParsePrefix(entry.NLRI.String()))
	}
	for _, entry := range announced {
		d.announced, d.attributes = append(d.announced, route.MustParsePrefix(entry.NLRI.String())), block
	}
}

func (d *decodedRoutes) addWithParser(t *rapid.T, message []byte, fourByteAS bool) {
	var update Update
	if err := (&Parser{FourByteAS: fourByteAS}).ParseUpdate(message, &update); err != nil {
		t.Fatal(err)
	}
	for _, routes := range update.Withdrawn {
		d.withdrawn, _ = DecodePrefixes(d.withdrawn, routes.Family, routes.NLRI) // An error shortens the result.
	}
	for _, routes := range update.Announced {
		if len(routes.NLRI) > 0 {
			d.announced, _ = DecodePrefixes(d.announced, routes.Family, routes.NLRI)
			d.nextHop, _ = netip.AddrFromSlice(message[GetNextHopOffset(routes.Family):][:len(routes.NextHop)])
			d.attributes = update.Attributes.Append(nil, fourByteAS)
		}
	}
}

func TestEncodedUpdatesDecodeAlikeInGoBGP(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nextHop := netip.MustParseAddr(rapid.SampledFrom([]string{"192.0.2.1", "2001:db8::1"}).Draw(t, "next hop"))
		fourByteAS := rapid.Bool().Draw(t, "four-byte AS")
		block, prefixes := drawAttributes(t).Append(nil, fourByteAS), drawPrefixes(t, route.FamilyOf(nextHop))
		stream := AppendWithdrawals(AppendAnnouncements(nil, nextHop, block, prefixes, MaxMessageLength), prefixes, MaxMessageLength)
		var own, reference decodedRoutes
		for reader := bytes.NewReader(stream); reader.Len() > 0; {
			_, message, err := ReadMessage(reader, nil, MaxMessageLength)
			if err != nil {
				t.Fatal(err)
			}
			own.addWithParser(t, message, fourByteAS)
			reference.addWithGoBGP(t, message, fourByteAS)
		}
		for name, decoded := range map[string]decodedRoutes{"Parser": own, "GoBGP": reference} {
			if !slices.Equal(decoded.announced, prefixes) || !slices.Equal(decoded.withdrawn, prefixes) ||
				decoded.nextHop != nextHop || !bytes.Equal(decoded.attributes, block) {
				t.Fatalf("%s decoded %+v, expected attributes %v", name, decoded, block)
			}
		}
	})
}

func TestOversizedRouteIsWithdrawn(t *testing.T) {
	block := (&Attributes{Communities: make([]byte, MaxMessageLength)}).Append(nil, true)
	prefixes, nextHop := []route.Prefix{route.MustParsePrefix("198.51.100.0/24")}, netip.MustParseAddr("192.0.2.1")
	expected := buildMessage(TypeUpdate, "0004 18c63364 0000")
	if message := AppendAnnouncements(nil, nextHop, block, prefixes, MaxMessageLength); !bytes.Equal(message, expected) {
		t.Errorf("encoded %x, expected %x", message, expected)
	}
}

func TestDecodePrefix(t *testing.T) {
	for _, test := range []struct {
		family         route.Family
		nlri, expected string
	}{
		{route.IPv4, "14 0affff", "10.255.240.0/20"},
		{route.IPv4, "21 0a00000000", ""},
		{route.IPv4, "18 0a00", ""},
		{route.IPv6, "41 20010db800000000ff", "2001:db8:0:0:8000::/65"},
		{route.IPv6, "81 20010db8000000000000000000000000 00", ""},
		{route.IPv6, "20 2001", ""},
	} {
		prefix, size := DecodePrefix(test.family, decodeHex(test.nlri))
		if isValid := size > 0; isValid != (test.expected != "") || isValid && prefix != route.MustParsePrefix(test.expected) {
			t.Errorf("NLRI %s: got %s with size %d, expected %q", test.nlri, prefix, size, test.expected)
		}
	}
}
