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
	communities              = "c00804 00010002"
)

var encodings = []struct {
	name           string
	family         route.Family
	plain, compact string
}{
	{"next hop first", route.IPv4, ownNextHop + ownPath + communities, "12 00000009" + communities},
	{"ascending order", route.IPv4, ownPath + ownNextHop + communities, "12 00000009" + communities},
	{"other next hop and first AS", route.IPv4, otherNextHop + otherPath, "0c c0000202 00000007"},
	{"IPv6", route.IPv6, ownIPv6NextHop + ownPath, "12 00000009"},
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
		f.Add(test.family == route.IPv6, append(plain, make([]byte, copySize)...))
	}
	f.Fuzz(func(t *testing.T, isIPv6 bool, plain []byte) {
		codec := newCodec(route.IPv4)
		if isIPv6 {
			codec.Family = route.IPv6
		}
		codec.AppendPlain(nil, append(slices.Clone(plain), 0)) // Any input decodes.
		expected := plain
		if end := numbersOffset + 4*getPathLength(plain); !isIPv6 && end > numbersOffset {
			if nextHop, rest := codec.cutNextHop(plain[end:]); nextHop != nil {
				expected = slices.Concat(plain[end:end+ipv4NextHopSize], plain[:end], rest)
			}
		}
		for _, input := range [][]byte{slices.Clip(plain), slices.Grow(plain, copySize)} {
			if actual := codec.AppendPlain(nil, codec.AppendCompact([]byte{1}, input)[1:]); !bytes.Equal(actual, expected) {
				t.Fatalf("%x decodes to %x, expected %x", plain, actual, expected)
			}
		}
	})
}
