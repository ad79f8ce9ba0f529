package route

import (
	"fmt"
	"net/netip"
	"strings"
)

// Family is a unicast address family. It indexes arrays of FamilyCount elements.
type Family uint8

// The supported address families.
const (
	IPv4 Family = iota
	IPv6
)

// FamilyCount is the number of supported address families.
const FamilyCount = 2

// Families lists every supported address family.
var Families = [FamilyCount]Family{IPv4, IPv6}

// FamilySet holds one flag for each address family.
type FamilySet [FamilyCount]bool

// NewFamilySet returns the set that contains the given families.
func NewFamilySet(families ...Family) FamilySet {
	var set FamilySet
	for _, family := range families {
		set[family] = true
	}
	return set
}

// FamilyOf returns the family of a valid address.
func FamilyOf(address netip.Addr) Family {
	if address.Is4() {
		return IPv4
	}
	return IPv6
}

// MaxLength returns the address size of the family in bits.
func (f Family) MaxLength() uint8 {
	if f == IPv4 {
		return 32
	}
	return 128
}

// String returns "ipv4" or "ipv6".
func (f Family) String() string {
	if f == IPv4 {
		return "ipv4"
	}
	return "ipv6"
}

// MarshalText implements encoding.TextMarshaler.
func (f Family) MarshalText() ([]byte, error) {
	return []byte(f.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler and ignores letter case.
func (f *Family) UnmarshalText(text []byte) error {
	for _, family := range Families {
		if strings.EqualFold(string(text), family.String()) {
			*f = family
			return nil
		}
	}
	return fmt.Errorf("address family %q is neither ipv4 nor ipv6", text)
}
