package config

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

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

// String returns a form such as "10.0.0.0/8 ge 16 le 24".
func (r PrefixRange) String() string { return string(r.appendText(nil)) }

func (r PrefixRange) appendText(text []byte) []byte {
	text = r.Prefix.AppendTo(text)
	if int(r.MinLength) != r.Prefix.Bits() {
		text = strconv.AppendUint(append(text, " ge "...), uint64(r.MinLength), 10)
	}
	if int(r.MaxLength) != r.Prefix.Bits() {
		text = strconv.AppendUint(append(text, " le "...), uint64(r.MaxLength), 10)
	}
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (r PrefixRange) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. "ge" without "le" extends
// to the longest prefixes of the family.
func (r *PrefixRange) UnmarshalText(text []byte) error { return r.parse(string(text)) }

func (r *PrefixRange) parse(text string) error {
	prefix, minLength, maxLength, ok := splitPrefixRange(text)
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
	if !strings.Contains(text, " ") {
		if prefix, err := netip.ParsePrefix(text); err == nil {
			return prefix, prefix.Bits(), prefix.Bits(), true
		}
	}
	var storage [5]string // A long list parses without an allocation for each range.
	words := slices.AppendSeq(storage[:0], strings.FieldsSeq(strings.ToLower(text)))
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
