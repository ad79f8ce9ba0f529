package packet

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"nsfr/internal/wire/route"
)

var (
	ipv4Probe = UDP{netip.MustParseAddrPort("192.0.2.1:1000"), netip.MustParseAddrPort("198.51.100.7:2000"), 64, []byte("abc")}
	ipv6Probe = UDP{netip.MustParseAddrPort("[2001:db8::1]:1000"), netip.MustParseAddrPort("[2001:db8:1::7]:2000"), 64, []byte("abc")}
)

// computeNaiveChecksum is RFC 1071 one byte at a time.
func computeNaiveChecksum(data []byte) uint16 {
	sum := 0
	for index, value := range data {
		if sum += int(value) << (8 * (1 - index%2)); sum > 0xffff {
			sum -= 0xffff
		}
	}
	return ^uint16(sum)
}

func TestWireForm(t *testing.T) {
	for wire, probe := range map[string]UDP{
		"00000800" + "4500001f0000400040114e92c0000201c6336407" + "03e807d0000b4381616263":                                         ipv4Probe,
		"000086dd" + "60000000000b114020010db800000000000000000000000120010db8000100000000000000000007" + "03e807d0000bd442616263": ipv6Probe,
	} {
		datagram := probe.AppendEncapsulated(nil)
		if actual := hex.EncodeToString(datagram); actual != wire {
			t.Errorf("encoded %s, expected %s", actual, wire)
		}
		inner, err := Decapsulate(append(datagram, 0, 0))
		if err != nil {
			t.Fatal(err)
		}
		if decoded, err := inner.ParseUDP(); err != nil || !reflect.DeepEqual(decoded, probe) {
			t.Errorf("decoded %+v, %v, expected %+v", decoded, err, probe)
		}
	}
}

func TestDestination(t *testing.T) {
	for text, isRoutable := range map[string]bool{
		"198.51.100.7/32": true, "224.0.0.5/32": false, "255.255.255.255/32": false,
		"2001:db8:1::7/128": true, "ff02::2/128": false, "febf::1/128": false,
	} {
		expected := route.MustParsePrefix(text)
		endpoint := netip.AddrPortFrom(expected.Addr(), 9)
		inner := Packet(UDP{Source: endpoint, Destination: endpoint}.Append(nil))
		if inner.DestinationPrefix() != expected || inner.IsRoutable() != isRoutable {
			t.Errorf("%s: destination is %s, routable is %t", text, inner.DestinationPrefix(), inner.IsRoutable())
		}
	}
}

func TestChecksumMatchesNaiveModel(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for size := range 200 {
		data := make([]byte, size)
		_, _ = random.Read(data)
		if actual, expected := finishChecksum(sumWords(data)), computeNaiveChecksum(data); actual != expected {
			t.Fatalf("checksum of %x is %#x, expected %#x", data, actual, expected)
		}
	}
}

func TestDecrementTTLUpdatesEveryChecksumValue(t *testing.T) {
	setChecksum := func(header []byte) {
		clear(header[ipv4ChecksumOffset:][:2])
		binary.BigEndian.PutUint16(header[ipv4ChecksumOffset:], computeNaiveChecksum(header[:ipv4HeaderSize]))
	}
	for identification := range 1 << 16 {
		actual := Packet(ipv4Probe.Append(nil))
		binary.BigEndian.PutUint16(actual[4:], uint16(identification))
		setChecksum(actual)
		expected := slices.Clone(actual)
		expected[ipv4TTLOffset]--
		setChecksum(expected)
		if !actual.DecrementTTL() || !bytes.Equal(actual, expected) {
			t.Fatalf("forwarded %x, expected %x", actual, expected)
		}
	}
}

func TestDecrementTTLStopsAtOne(t *testing.T) {
	for _, probe := range []UDP{ipv4Probe, ipv6Probe} {
		inner, hopCount := Packet(probe.Append(nil)), 0
		for inner.DecrementTTL() {
			hopCount++
		}
		if hopCount != 63 || inner.TTL() != 1 {
			t.Errorf("%s: TTL 64 allowed %d hops and ended at %d", inner.Family(), hopCount, inner.TTL())
		}
	}
}

func TestDecapsulateSkipsOptionalFields(t *testing.T) {
	datagram := ipv4Probe.Append([]byte{0xb0, 0, 0x08, 0, 0, 0, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8})
	if _, err := Decapsulate(datagram); !errors.Is(err, ErrChecksum) {
		t.Errorf("wrong GRE checksum gave %v", err)
	}
	binary.BigEndian.PutUint16(datagram[4:], computeNaiveChecksum(datagram))
	if inner, err := Decapsulate(datagram); err != nil || !bytes.Equal(inner, datagram[16:]) {
		t.Errorf("decapsulated %x, %v", inner, err)
	}
}

func TestDecapsulateRejectsMalformedInput(t *testing.T) {
	for _, test := range []struct {
		name     string
		offset   int
		value    byte
		expected error
	}{
		{"GRE routing flag", 0, 0x40, ErrGREHeader},
		{"GRE version", 1, 1, ErrGREHeader},
		{"protocol type", 3, 0x06, ErrGREHeader},
		{"IP version", 4, 0x55, ErrVersion},
		{"short header", 4, 0x44, ErrTruncated},
		{"header beyond total length", 4, 0x4f, ErrTruncated},
		{"total length beyond datagram", 6, 1, ErrTruncated},
		{"header checksum", 12, 9, ErrChecksum},
	} {
		datagram := ipv4Probe.AppendEncapsulated(nil)
		datagram[test.offset] = test.value
		if _, err := Decapsulate(datagram); !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", test.name, err, test.expected)
		}
	}
}

func TestParseUDPDetectsCorruptPayload(t *testing.T) {
	for _, probe := range []UDP{ipv4Probe, ipv6Probe} {
		inner := Packet(probe.Append(nil))
		inner[len(inner)-1]++
		if _, err := inner.ParseUDP(); !errors.Is(err, ErrChecksum) {
			t.Errorf("%s: error is %v", inner.Family(), err)
		}
	}
}

func FuzzDecapsulate(f *testing.F) {
	f.Add(ipv4Probe.AppendEncapsulated(nil))
	f.Add(ipv6Probe.AppendEncapsulated(nil))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		inner, err := Decapsulate(slices.Clone(datagram))
		if err != nil {
			return
		}
		_, _ = inner.ParseUDP()
		destination := inner.Destination()
		inner.DecrementTTL()
		forwarded, err := Decapsulate(append(AppendGREHeader(nil, inner.Family()), inner...))
		if err != nil || forwarded.Destination() != destination {
			t.Fatalf("forwarded packet %x is invalid: %v", inner, err)
		}
	})
}
