package bgp

import (
	"bytes"
	"testing"
)

const (
	originHex    = "400101 00"
	pathHex      = "40020a 0202 0000fbf5 00010000"
	nextHopHex   = "400304 c0000202"
	mandatoryHex = originHex + pathHex + nextHopHex
	reachHex     = "800e1a 000201 10 20010db8000000000000000000000002 00 20 20010db8"
	typicalHex   = originHex + "400212 0204 0000fbf5 00000d1c 0000232a 000320c8" + nextHopHex +
		"800404 0000000a c0080c 0d1c0003 0d1c0064 0d1c07d0"
)

func buildUpdate(attributesHex string) []byte {
	return AppendUpdate(nil, nil, decodeHex(attributesHex), decodeHex("18 c63364"))
}

func TestTreatAsWithdraw(t *testing.T) {
	for name, attributes := range map[string]string{
		"ORIGIN value":           "400101 03" + pathHex + nextHopHex,
		"ORIGIN flags":           "c00101 00" + pathHex + nextHopHex,
		"empty segment":          originHex + "400202 0200" + nextHopHex,
		"segment overrun":        originHex + "400206 0202 00000001" + nextHopHex,
		"confederation segment":  originHex + "400206 0301 00000001" + nextHopHex,
		"AS 0":                   originHex + "400206 0201 00000000" + nextHopHex,
		"NEXT_HOP length":        originHex + pathHex + "400303 c00002",
		"no NEXT_HOP":            originHex + pathHex,
		"no AS_PATH":             originHex + nextHopHex,
		"MED length":             mandatoryHex + "800402 0001",
		"LOCAL_PREF length":      mandatoryHex + "400500",
		"empty COMMUNITIES":      mandatoryHex + "c00800",
		"ORIGINATOR_ID length":   mandatoryHex + "800901 00",
		"CLUSTER_LIST length":    mandatoryHex + "800a05 0000000100",
		"LARGE_COMMUNITY length": mandatoryHex + "c02004 00000001",
		"value overrun":          mandatoryHex + "c00808 00000001",
		"header overrun":         mandatoryHex + "c0",
	} {
		var update Update
		err := (&Parser{FourByteAS: true}).ParseUpdate(buildUpdate(attributes), &update)
		if !IsTreatAsWithdraw(err) || len(update.Announced[0].NLRI) == 0 {
			t.Errorf("%s: got error %v and NLRI %x", name, err, update.Announced[0].NLRI)
		}
	}
}

func TestTreatAsWithdrawFindsLaterRoutes(t *testing.T) {
	var update Update
	err := (&Parser{FourByteAS: true}).ParseUpdate(buildUpdate("400101 03"+pathHex+reachHex), &update)
	if !IsTreatAsWithdraw(err) || !bytes.Equal(update.Announced[1].NLRI, decodeHex("20 20010db8")) {
		t.Errorf("got error %v and NLRI %x", err, update.Announced[1].NLRI)
	}
}

func TestSessionReset(t *testing.T) {
	for name, test := range map[string]struct {
		message  []byte
		expected ErrorCode
	}{
		"withdrawn length":       {buildMessage(TypeUpdate, "0001 0000"), MalformedAttributeList},
		"attribute length":       {buildMessage(TypeUpdate, "0000 0001"), MalformedAttributeList},
		"duplicate MP_REACH":     {buildUpdate(reachHex + mandatoryHex + reachHex), MalformedAttributeList},
		"next hop length":        {buildUpdate("800e09 000201 04 c0000202 00" + mandatoryHex), OptionalAttributeError},
		"MP_REACH flags":         {buildUpdate("c0" + reachHex[2:] + mandatoryHex), OptionalAttributeError},
		"MP_UNREACH flags":       {buildUpdate(mandatoryHex + "400f03 000201"), OptionalAttributeError},
		"truncated MP_UNREACH":   {buildUpdate(mandatoryHex + "800f08 000201"), OptionalAttributeError},
		"hidden MP_REACH":        {AppendUpdate(nil, nil, decodeHex("c008ff"+reachHex), nil), MalformedAttributeList},
		"unknown and well-known": {buildUpdate("400101 03 406300"), UnrecognizedAttribute},
	} {
		if err := (&Parser{FourByteAS: true}).ParseUpdate(test.message, new(Update)); getErrorCode(err) != test.expected {
			t.Errorf("%s: got %v, expected %v", name, err, test.expected)
		}
	}
}

func checkCanonicalBlock(t *testing.T, parser *Parser, receivedHex, expectedHex string) {
	t.Helper()
	var update Update
	err := parser.ParseUpdate(buildUpdate(receivedHex), &update)
	if block := update.Attributes.Append(nil, true); err != nil || !bytes.Equal(block, decodeHex(expectedHex)) {
		t.Errorf("attributes %s: got %x (error %v), expected %s", receivedHex, block, err, expectedHex)
	}
}

func TestAttributeDiscard(t *testing.T) {
	for name, attribute := range map[string]string{
		"ATOMIC_AGGREGATE length":   "400601 00",
		"two-byte AGGREGATOR":       "c00706 0001 c0000202",
		"duplicate":                 "400101 02",
		"external LOCAL_PREF":       "400504 000000c8",
		"external ORIGINATOR_ID":    "800901 00",
		"external CLUSTER_LIST":     "800a04 00000001",
		"AS4_PATH from new speaker": "c01106 0201 00000009",
	} {
		parser := &Parser{FourByteAS: true, External: true}
		if checkCanonicalBlock(t, parser, mandatoryHex+attribute, originHex+pathHex); parser.DiscardedCount != 1 {
			t.Errorf("%s: DiscardedCount is %d, expected 1", name, parser.DiscardedCount)
		}
	}
}

func TestOptionalAttributesPropagate(t *testing.T) {
	parser := &Parser{FourByteAS: true}
	for received, expected := range map[string]string{
		"d0f00002 bbbb c06301 aa c0f001 cc": "e06301 aa e0f002 bbbb", // sorted, partial, first duplicate
		"806301 aa":                         "",                      // not transitive
		"f0080004 00010002":                 "e00804 00010002",       // still partial
	} {
		checkCanonicalBlock(t, parser, mandatoryHex+received, originHex+pathHex+expected)
	}
}

func TestDuplicateLargeCommunitiesAreRemoved(t *testing.T) {
	const low, high = "0000fbf4 00000001 00000002", "0000fbf4 00000001 00000003"
	for received, expected := range map[string]string{
		"c02018" + low + low:         "c0200c" + low,
		"c02024" + high + low + high: "c02018" + low + high,
		"c02018" + high + low:        "c02018" + high + low,
	} {
		checkCanonicalBlock(t, &Parser{FourByteAS: true}, mandatoryHex+received, originHex+pathHex+expected)
	}
}

func TestTwoByteNeighbor(t *testing.T) {
	const path, as4Path = "400206 0202 fbf5 5ba0", "c01106 0201 00010000"
	const widened, merged = "40020a 0202 0000fbf5 00005ba0", "40020c 0201 0000fbf5 0201 00010000"
	const as4Aggregator = "c01208 00010000 c0000202"
	parser := new(Parser)
	for _, test := range []struct{ received, expected string }{
		{as4Path, merged},
		{"", widened},
		{"c0110e 0203 00000001 00000002 00000003", widened}, // longer than AS_PATH
		{"c01102 0200", widened},                            // malformed
		{as4Path + as4Aggregator + "c00706 5ba0 c0000202", merged + "c00708 00010000 c0000202"},
		{as4Path + as4Aggregator + "c00706 0001 c0000202", widened + "c00708 00000001 c0000202"},
	} {
		checkCanonicalBlock(t, parser, originHex+path+nextHopHex+test.received, originHex+test.expected)
	}
}

func TestDerivedPathFields(t *testing.T) {
	var update Update
	message := buildUpdate(originHex + nextHopHex + "400214 0202 00000001 00000002 0102 00000003 0000fbf4")
	if err := (&Parser{FourByteAS: true}).ParseUpdate(message, &update); err != nil {
		t.Fatal(err)
	}
	attributes := &update.Attributes
	attributes.decodePath(attributes.ASPath, 64500)
	if attributes.PathLength != 3 || attributes.FirstAS != 1 || !attributes.HasLoop {
		t.Errorf("got PathLength %d, FirstAS %d, HasLoop %t", attributes.PathLength, attributes.FirstAS, attributes.HasLoop)
	}
	attributes.PrependAS(nil, 9, 2)
	if text := string(AppendASPathText(nil, attributes.ASPath)); text != "9 9 1 2 {3,64500}" {
		t.Errorf("prepended path is %q", text)
	}
	attributes.PrependAS(nil, 8, maxSegmentLength)
	if prepended := *attributes; !attributes.decodePath(attributes.ASPath, 0) || attributes.PathLength != prepended.PathLength {
		t.Errorf("path that overflows a segment has length %d, expected %d", attributes.PathLength, prepended.PathLength)
	}
}

func TestHotPathDoesNotAllocate(t *testing.T) {
	parser, update, buffer := &Parser{FourByteAS: true}, new(Update), make([]byte, 0, MaxMessageLength)
	message := buildUpdate(reachHex + typicalHex + "c06301 aa")
	allocationCount := testing.AllocsPerRun(10, func() {
		if err := parser.ParseUpdate(message, update); err != nil {
			t.Fatal(err)
		}
		update.Attributes.Append(update.Attributes.Append(buffer, true), false)
	})
	if allocationCount != 0 {
		t.Errorf("got %v allocations, expected 0", allocationCount)
	}
}

func BenchmarkParseUpdate(b *testing.B) {
	parser, update, message := &Parser{FourByteAS: true, External: true, LocalAS: 64500}, new(Update), buildUpdate(typicalHex)
	for b.Loop() {
		if err := parser.ParseUpdate(message, update); err != nil {
			b.Fatal(err)
		}
	}
}
