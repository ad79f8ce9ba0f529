package setcodec

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"nsfr/internal/wire/route"
)

const (
	ownNextHop, otherNextHop = "400304 c0000201", "400304 c0000202"
	ownIPv6NextHop           = "c0000201 00000000 00000000 00000000"
	ownPath, otherPath       = "40010102 40020a 0202 0000fbf0 00000009", "40010100 400206 0201 00000007"
	communities              = "c0080c fbf00001 00020003 00020004"
	packedCommunities        = "0a 0100 03000200 0400"
	atomicAggregate          = "400600"
)

var encodings = []struct {
	name           string
	family         route.Family
	plain, compact string
}{
	{"next hop first", route.IPv4, ownNextHop + ownPath + communities, "82 02 0900" + packedCommunities},
	{"ascending order", route.IPv4, ownPath + ownNextHop + "800404 00000005" + atomicAggregate, "22 02 0900 0500" + atomicAggregate},
	{"other next hop and first AS", route.IPv4, otherNextHop + otherPath, "0c c0000202 02 0700"},
	{"extended length and long words", route.IPv4, ownNextHop + "40010100 5002000a 0202 0000fbf0 00010009 800404 00020005", "70 03 09000100 05000200"},
	{"two groups", route.IPv4, ownNextHop + "40010100 400222 0208 0000fbf0" + strings.Repeat("00000001", 7), "00 80" + strings.Repeat("0100", 7) + "01"},
	{"IPv6", route.IPv6, ownIPv6NextHop + ownPath, "02 02 0900"},
	{"empty path", route.IPv4, ownNextHop + "40010100 400200", "03" + ownNextHop + "40010100 400200"},
	{"late next hop", route.IPv4, ownPath + communities + ownNextHop, "03" + ownPath + communities + ownNextHop},
}

func decodeHex(t testing.TB, text string) []byte {
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func newCodec(family route.Family) *Codec {
	return &Codec{NextHop: [16]byte{192, 0, 2, 1}, FirstAS: 64496, Family: family}
}

func TestCompactFormIsStable(t *testing.T) {
	for _, test := range encodings {
		if actual := newCodec(test.family).AppendCompact(nil, decodeHex(t, test.plain)); !bytes.Equal(actual, decodeHex(t, test.compact)) {
			t.Errorf("%s: compact form is %x, expected %s", test.name, actual, test.compact)
		}
	}
}

func FuzzRoundTrip(f *testing.F) {
	for _, test := range encodings {
		plain := decodeHex(f, test.plain)
		for length := range len(plain) + 1 {
			f.Add(test.family == route.IPv6, plain[:length])
		}
		f.Add(test.family == route.IPv6, decodeHex(f, test.compact))
	}
	f.Fuzz(func(t *testing.T, isIPv6 bool, plain []byte) {
		codec := newCodec(route.IPv4)
		if isIPv6 {
			codec.Family = route.IPv6
		}
		for length := range len(plain) {
			codec.AppendPlain(nil, plain[:length+1]) // Any input decodes.
		}
		expected := plain
		if _, numbers, rest := cutOriginAndPath(plain); !isIPv6 && numbers != nil && startsWithInteger(rest, nextHopHeader) {
			expected = slices.Concat(rest[:integerSize], plain[:len(plain)-len(rest)], rest[integerSize:])
		}
		if actual := codec.AppendPlain(nil, codec.AppendCompact([]byte{1}, plain)[1:]); !bytes.Equal(actual, expected) {
			t.Fatalf("%x decodes to %x, expected %x", plain, actual, expected)
		}
	})
}
