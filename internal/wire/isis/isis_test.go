package isis

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"nsfr/internal/wire/route"
)

const testKey = "secret"

var (
	testAddressing = Addressing{
		Areas: []Area{{0x49, 0, 1}}, Families: route.FamilySet{true, true},
		Addresses: []netip.Addr{netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("fe80::1")},
	}
	testHello = &Hello{Source: 1, HoldTime: 30, Addressing: testAddressing, ThreeWay: &ThreeWay{
		State: Initializing, HasCircuitID: true, CircuitID: 7,
		HasNeighbor: true, Neighbor: 2, HasNeighborCircuitID: true, NeighborCircuitID: 9,
	}}
	testSummary = Summary{Lifetime: 1200, ID: SystemID(1).GetNodeID().GetLSPID(0), Sequence: 5}
	testContent = Content{
		Overload: true, Addressing: testAddressing, Hostname: "core1", Neighbors: []Neighbor{{ID: 0x200, Metric: MaxLinkMetric}},
		Prefixes: []Prefix{{netip.MustParsePrefix("10.1.0.0/23"), 10}, {netip.MustParsePrefix("2001:db8::/33"), MaxPathMetric}},
	}
	testCSNP = &SNP{Source: 1, IsComplete: true, Last: MaxLSPID, Entries: slices.Repeat([]Summary{testSummary}, MaxSNPEntryCount)}
	testPSNP = &SNP{Source: 1, Entries: []Summary{testSummary}}
)

func encodeSamples(key string) [][]byte {
	return [][]byte{testHello.Encode(key, 0), NewLSP(testSummary, testContent, key).Data, testCSNP.Encode(key), testPSNP.Encode(key)}
}

// buildLSP returns an LSP with a valid checksum and the given TLVs.
func buildLSP(key string, tlvs ...byte) []byte {
	data := append(NewLSP(testSummary, Content{}, key).Data, tlvs...)
	clear(data[checksumOffset:][:2])
	binary.BigEndian.PutUint16(data[checksumOffset:], computeChecksum(finishPDU(data, key)))
	return data
}

func TestPDUsSurviveARoundTrip(t *testing.T) {
	for _, key := range []string{"", testKey} {
		for index, expected := range []PDU{testHello, NewLSP(testSummary, testContent, key), testCSNP, testPSNP} {
			data := encodeSamples(key)[index]
			actual, err := Decode(append(data, 0, 0, 0), key)
			if err != nil || !reflect.DeepEqual(actual, expected) || len(data) > MaxOriginatedSize {
				t.Errorf("decoded %d bytes as %+v, %v, expected %+v", len(data), actual, err, expected)
			}
		}
	}
}

func TestRandomLSPsSurviveARoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var content Content
		for range rapid.IntRange(0, 60).Draw(t, "count") {
			size := rapid.SampledFrom([]int{4, 16}).Draw(t, "size")
			address, _ := netip.AddrFromSlice(rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "address"))
			prefix := netip.PrefixFrom(address, rapid.IntRange(0, address.BitLen()).Draw(t, "bits")).Masked()
			content.Prefixes = append(content.Prefixes, Prefix{Prefix: prefix, Metric: rapid.Uint32().Draw(t, "metric")})
			content.Neighbors = append(content.Neighbors, Neighbor{ID: NodeID(rapid.Uint64Max(1<<56-1).Draw(t, "neighbor")), Metric: 1})
		}
		expected := NewLSP(Summary{Lifetime: 1, ID: LSPID(rapid.Uint64().Draw(t, "id")), Sequence: 1}, content, testKey)
		actual, err := Decode(expected.Data, testKey)
		if err != nil || !reflect.DeepEqual(actual, expected) || expected.Checksum>>8 == 0 || expected.Checksum&0xff == 0 {
			t.Fatalf("decoded %+v, %v, expected %+v", actual, err, expected)
		}
	})
}

func TestEveryTruncationAndBitErrorOfASignedPDUIsRejected(t *testing.T) {
	for _, data := range encodeSamples(testKey) {
		for index := range data {
			if _, err := Decode(data[:index], testKey); !errors.Is(err, ErrMalformed) {
				t.Errorf("type %d cut at %d: error %v", GetType(data), index, err)
			}
			changed := bytes.Clone(data)
			changed[index] ^= 4
			isLifetime := GetType(data) == TypeLSP && index/2 == lifetimeOffset/2
			if _, err := Decode(changed, testKey); (err == nil) != isLifetime {
				t.Errorf("type %d changed at %d: error %v", GetType(data), index, err)
			}
		}
	}
}

func TestAuthentication(t *testing.T) {
	purge := testSummary
	purge.Lifetime = 0
	for name, test := range map[string]struct {
		data     []byte
		key      string
		expected error
	}{
		"wrong key":                   {testHello.Encode("other", 0), testKey, ErrAuthentication},
		"no digest":                   {testHello.Encode("", 0), testKey, ErrAuthentication},
		"digest without a key":        {testHello.Encode(testKey, 0), "", nil},
		"padding is signed":           {testHello.Encode(testKey, 1497), testKey, nil},
		"signed purge":                {NewLSP(purge, Content{Hostname: "core1"}, testKey).Data, testKey, nil},
		"unsigned purge":              {NewLSP(purge, Content{}, "").Data, testKey, ErrAuthentication},
		"LSP with a cleared lifetime": {NewLSP(testSummary, testContent, testKey).EncodeWithLifetime(0), testKey, ErrAuthentication},
	} {
		if _, err := Decode(test.data, test.key); !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %v", name, err, test.expected)
		}
	}
}

func TestLSPIgnoresOnlyItsInvalidTLVs(t *testing.T) {
	invalid := map[string][]byte{
		"second prefix":        {tlvIPv4Prefixes, 8, 0, 0, 0, 1, 8, 12, 0, 0},
		"empty area":           {tlvAreas, 1, 0},
		"short area":           {tlvAreas, 2, 3, 0x49},
		"short address":        {tlvIPv4Addresses, 3, 10, 0, 0},
		"short neighbor":       {tlvNeighbors, 2, 0, 0},
		"neighbor's sub-TLVs":  {tlvNeighbors, 11, 0, 0, 0, 0, 0, 2, 0, 0, 0, 1, 1},
		"IPv4 length 33":       {tlvIPv4Prefixes, 10, 0, 0, 0, 1, 33, 1, 2, 3, 4, 5},
		"short IPv6 prefix":    {tlvIPv6Prefixes, 7, 0, 0, 0, 1, 0, 16, 0x20},
		"absent IPv4 sub-TLVs": {tlvIPv4Prefixes, 6, 0, 0, 0, 1, ipv4SubTLVFlag | 8, 10},
	}
	before, after := []byte{tlvIPv4Prefixes, 6, 0, 0, 0, 1, 8, 10}, []byte{tlvIPv4Prefixes, 6, 0, 0, 0, 2, 8, 11}
	expected := Content{Prefixes: []Prefix{
		{Prefix: netip.MustParsePrefix("10.0.0.0/8"), Metric: 1}, {Prefix: netip.MustParsePrefix("11.0.0.0/8"), Metric: 2},
	}}
	for name, tlv := range invalid {
		data := buildLSP("", bytes.Join([][]byte{before, tlv, after}, nil)...)
		pdu, err := Decode(data, "")
		if err != nil || !reflect.DeepEqual(pdu.(*LSP).Content, expected) || !bytes.Equal(pdu.(*LSP).Data, data) {
			t.Errorf("%s: decoded %+v, %v, expected %+v and the same bytes", name, pdu, err, expected)
		}
	}
}

func TestInvalidPDUsAreRejectedAndCounted(t *testing.T) {
	var counters DropCounters
	_, err := Decode(buildLSP("", 250, 3, 0), "")
	counters.CountError(err)
	levelOne := testHello.Encode("", 0)
	levelOne[8] = 1
	_, err = Decode(levelOne, "")
	counters.CountError(err)
	if expected := (DropCounters{Malformed: 1, Unsupported: 1}); counters != expected {
		t.Errorf("counters %+v, expected %+v", counters, expected)
	}
}

func TestUnknownTLVsAndSubTLVsSurviveFlooding(t *testing.T) {
	data := buildLSP(testKey, 250, 2, 1, 2,
		tlvNeighbors, 14, 0, 0, 0, 0, 0, 2, 0, 0, 0, 7, 3, 99, 1, 0,
		tlvIPv4Prefixes, 9, 0, 0, 0, 1, ipv4SubTLVFlag|7, 11, 2, 99, 0)
	pdu, err := Decode(data, testKey)
	if err != nil {
		t.Fatal(err)
	}
	flooded := pdu.(*LSP).EncodeWithLifetime(7)
	pdu, err = Decode(flooded, testKey)
	if err != nil || !bytes.Equal(flooded[lspIDOffset:], data[lspIDOffset:]) {
		t.Fatalf("flooded %x, %v, expected %x", flooded, err, data)
	}
	expected := Content{Neighbors: []Neighbor{{0x200, 7}}, Prefixes: []Prefix{{netip.MustParsePrefix("10.0.0.0/7"), 1}}}
	if lsp := pdu.(*LSP); lsp.Lifetime != 7 || !reflect.DeepEqual(lsp.Content, expected) {
		t.Errorf("decoded %+v, expected %+v", lsp, expected)
	}
}

func TestVersionsAreOrdered(t *testing.T) {
	ascending := []Summary{{9, 0, 0, 9}, {9, 0, 1, 1}, {1, 0, 1, 2}, {0, 0, 1, 0}, {9, 0, 2, 1}, {9, 0, 1 << 31, 1}}
	for first, a := range ascending {
		for second, b := range ascending {
			if actual := a.Compare(b); (actual < 0) != (first < second) || (actual == 0) != (first == second) {
				t.Errorf("%+v.Compare(%+v) = %d", a, b, actual)
			}
		}
	}
}

func TestPaddedHellosFillEveryMTU(t *testing.T) {
	for size := 200; size <= 9216; size++ {
		data := testHello.Encode(testKey, size)
		pdu, err := Decode(data, testKey)
		if len(data) != size || err != nil || !reflect.DeepEqual(pdu, testHello) {
			t.Fatalf("size %d: %d bytes decode as %+v, %v", size, len(data), pdu, err)
		}
	}
}

func TestParseNET(t *testing.T) {
	area, system, err := ParseNET("49.0001.0102.55AB.0001.00")
	if actual := area.String() + " " + system.GetNodeID().GetLSPID(3).String(); err != nil || actual != "49.0001 0102.55ab.0001.00-03" {
		t.Errorf("parsed %s, %v", actual, err)
	}
	for _, text := range []string{
		"", "0102.5500.0001.00", "49.0001.0102.5500.0001.01", "49.001.0102.5500.0001.00", "49..0102.5500.0001.00",
		"49.0000.0000.0000.00", "49.0001.0001.0001.0001.0001.0001.01.0102.5500.0001.00", "4g.0102.5500.0001.00",
	} {
		if _, _, err := ParseNET(text); err == nil {
			t.Errorf("accepted %q", text)
		}
	}
}

// FuzzDecode requires that the decoder never panics, classifies each error, and accepts its own encoding of what it accepted.
func FuzzDecode(f *testing.F) {
	for _, data := range slices.Concat(encodeSamples(""), encodeSamples(testKey)) {
		f.Add(data)
	}
	f.Add(NewLSP(testSummary, testContent, "").Data[lspHeaderSize:])
	f.Fuzz(func(t *testing.T, input []byte) {
		input = input[:min(len(input), 9216)]
		// The second candidate passes the checksum, which mutations rarely do.
		for _, data := range [][]byte{input, buildLSP("", input...)} {
			_, _ = Decode(data, testKey)
			pdu, err := Decode(data, "")
			var counters DropCounters
			counters.CountError(err)
			if counters.Rejected != 0 {
				t.Fatalf("unclassified error %v", err)
			}
			if err == nil {
				checkReencoding(t, pdu)
			}
		}
	})
}

func checkReencoding(t *testing.T, pdu PDU) {
	var data []byte
	switch decoded := pdu.(type) {
	case *Hello:
		data = decoded.Encode(testKey, 0)
	case *SNP:
		data = decoded.Encode(testKey)
	case *LSP:
		pdu = NewLSP(decoded.Summary, decoded.Content, testKey)
		data = pdu.(*LSP).Data
	}
	if again, err := Decode(data, testKey); err != nil || !reflect.DeepEqual(again, pdu) {
		t.Fatalf("decoded %+v, %v, expected %+v", again, err, pdu)
	}
}
