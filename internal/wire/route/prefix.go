// Package route defines the pointer-free values that the RIB, the FIB and the
// BGP codec exchange: address families, prefixes and forwarding entries.
package route

import (
	"cmp"
	"encoding/binary"
	"net/netip"
)

// Prefix is an IPv4 or IPv6 prefix. Unlike netip.Prefix it holds no pointer.
// The address is left-aligned, so an IPv4 address is the top 32 bits of High.
// Bits beyond Length are always zero.
type Prefix struct {
	High, Low uint64
	Length    uint8
	Family    Family
}

// PrefixFrom converts a valid netip.Prefix and clears its host bits.
func PrefixFrom(prefix netip.Prefix) Prefix {
	address := prefix.Masked().Addr()
	length := uint8(prefix.Bits())
	if address.Is4() {
		bytes := address.As4()
		return PrefixFromIPv4(binary.BigEndian.Uint32(bytes[:]), length)
	}
	bytes := address.As16()
	return Prefix{
		High:   binary.BigEndian.Uint64(bytes[:8]),
		Low:    binary.BigEndian.Uint64(bytes[8:]),
		Length: length,
		Family: IPv6,
	}
}

// PrefixFromIPv4 returns address/length with its host bits cleared.
func PrefixFromIPv4(address uint32, length uint8) Prefix {
	return Prefix{High: uint64(address) << 32 &^ (^uint64(0) >> length), Length: length, Family: IPv4}
}

// MustParsePrefix parses a prefix literal and panics if it is invalid.
func MustParsePrefix(text string) Prefix {
	return PrefixFrom(netip.MustParsePrefix(text))
}

// Addr returns the first address of the prefix.
func (p Prefix) Addr() netip.Addr {
	var bytes [16]byte
	binary.BigEndian.PutUint64(bytes[:8], p.High)
	if p.Family == IPv4 {
		return netip.AddrFrom4([4]byte(bytes[:4]))
	}
	binary.BigEndian.PutUint64(bytes[8:], p.Low)
	return netip.AddrFrom16(bytes)
}

// NetIP converts the prefix to a netip.Prefix.
func (p Prefix) NetIP() netip.Prefix {
	return netip.PrefixFrom(p.Addr(), int(p.Length))
}

// String returns the prefix in CIDR notation.
func (p Prefix) String() string {
	return p.NetIP().String()
}

// Compare orders prefixes by family, then address, then length.
func (p Prefix) Compare(other Prefix) int {
	switch {
	case p.Family != other.Family:
		return cmp.Compare(p.Family, other.Family)
	case p.High != other.High:
		return cmp.Compare(p.High, other.High)
	case p.Low != other.Low:
		return cmp.Compare(p.Low, other.Low)
	default:
		return cmp.Compare(p.Length, other.Length)
	}
}
