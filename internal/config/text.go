package config

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

var wellKnownCommunities = map[Community]string{
	0xffff0000: "graceful-shutdown",
	0xffff029a: "blackhole",
	0xffffff01: "no-export",
	0xffffff02: "no-advertise",
	0xffffff03: "no-export-subconfed",
}

// UnmarshalText implements encoding.TextUnmarshaler and ignores letter case.
func (a *Action) UnmarshalText(text []byte) error {
	*a = Action(strings.ToLower(string(text)))
	if *a != "" && !isBuiltInPolicy(string(*a)) {
		return fmt.Errorf("%q is neither accept nor reject", text)
	}
	return nil
}

func isBuiltInPolicy(name string) bool {
	return strings.EqualFold(name, string(Accept)) || strings.EqualFold(name, string(Reject))
}

// String returns the well-known name or "64500:100".
func (c Community) String() string {
	if name, ok := wellKnownCommunities[c]; ok {
		return name
	}
	text := strconv.AppendUint(make([]byte, 0, len("65535:65535")), uint64(c>>16), 10)
	return string(strconv.AppendUint(append(text, ':'), uint64(c&0xffff), 10))
}

// MarshalText implements encoding.TextMarshaler.
func (c Community) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Community) UnmarshalText(text []byte) error {
	for community, name := range wellKnownCommunities {
		if strings.EqualFold(strings.ReplaceAll(string(text), "_", "-"), name) {
			*c = community
			return nil
		}
	}
	var parts [2]uint32
	if !parseColonSeparated(string(text), 16, parts[:]) {
		return fmt.Errorf("%q is not a community: expected two numbers up to 65535, such as 64500:100, or a name such as no-export", text)
	}
	*c = Community(parts[0]<<16 | parts[1])
	return nil
}

// String returns a form such as "64500:1:2".
func (c LargeCommunity) String() string {
	return fmt.Sprintf("%d:%d:%d", c[0], c[1], c[2])
}

// MarshalText implements encoding.TextMarshaler.
func (c LargeCommunity) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *LargeCommunity) UnmarshalText(text []byte) error {
	if !parseColonSeparated(string(text), 32, c[:]) {
		return fmt.Errorf("%q is not a large community: expected three 32-bit numbers, such as 64500:1:2", text)
	}
	return nil
}

func parseColonSeparated(text string, bitSize int, numbers []uint32) bool {
	parts := strings.Split(text, ":")
	if len(parts) != len(numbers) {
		return false
	}
	for index, part := range parts {
		number, err := strconv.ParseUint(part, 10, bitSize)
		if err != nil {
			return false
		}
		numbers[index] = uint32(number)
	}
	return true
}

// String returns a form such as "10.0.0.0/8 ge 16 le 24".
func (r PrefixRange) String() string {
	text := r.Prefix.String()
	if int(r.MinLength) != r.Prefix.Bits() {
		text += " ge " + strconv.Itoa(int(r.MinLength))
	}
	if int(r.MaxLength) != r.Prefix.Bits() {
		text += " le " + strconv.Itoa(int(r.MaxLength))
	}
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (r PrefixRange) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. "ge" without "le" extends
// to the longest prefixes of the family.
func (r *PrefixRange) UnmarshalText(text []byte) error {
	prefix, minLength, maxLength, ok := splitPrefixRange(string(text))
	switch {
	case !ok:
		return fmt.Errorf(`%q is not a prefix range, such as "192.0.2.0/24" or "10.0.0.0/8 ge 16 le 24"`, text)
	case prefix != prefix.Masked():
		return fmt.Errorf("%s has host bits set: its network is %s", prefix, prefix.Masked())
	case minLength < prefix.Bits() || maxLength < minLength || maxLength > prefix.Addr().BitLen():
		return fmt.Errorf("%q does not satisfy %d <= ge <= le <= %d", text, prefix.Bits(), prefix.Addr().BitLen())
	}
	*r = PrefixRange{Prefix: prefix, MinLength: uint8(minLength), MaxLength: uint8(maxLength)}
	return nil
}

func splitPrefixRange(text string) (prefix netip.Prefix, minLength, maxLength int, ok bool) {
	words := strings.Fields(strings.ToLower(text))
	if len(words)%2 == 0 {
		return prefix, 0, 0, false
	}
	prefix, err := netip.ParsePrefix(words[0])
	if err != nil {
		return prefix, 0, 0, false
	}
	minLength, maxLength = prefix.Bits(), prefix.Bits()
	var hasMinimum, hasMaximum bool
	for bound := range slices.Chunk(words[1:], 2) {
		length, err := strconv.Atoi(bound[1])
		switch {
		case err == nil && bound[0] == "ge" && !hasMinimum:
			minLength, hasMinimum = length, true
		case err == nil && bound[0] == "le" && !hasMaximum:
			maxLength, hasMaximum = length, true
		default:
			return prefix, 0, 0, false
		}
	}
	if hasMinimum && !hasMaximum {
		maxLength = prefix.Addr().BitLen()
	}
	return prefix, minLength, maxLength, true
}
