package config

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"
)

// NumberRange is written "64500" or "64496-64511".
type NumberRange struct{ Min, Max uint32 }

// Contains reports whether number lies in the range.
func (r NumberRange) Contains(number uint32) bool { return number-r.Min <= r.Max-r.Min }

// String returns a form such as "64496-64511".
func (r NumberRange) String() string {
	text := strconv.FormatUint(uint64(r.Min), 10)
	if r.Max != r.Min {
		text += "-" + strconv.FormatUint(uint64(r.Max), 10)
	}
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (r NumberRange) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *NumberRange) UnmarshalText(text []byte) error {
	parsed, isValid := parseNumberRange(string(text), 32)
	if !isValid {
		return fmt.Errorf("%q is neither a 32-bit number nor an ascending range, such as 24-32", text)
	}
	*r = parsed
	return nil
}

func parseNumberRange(text string, bitCount int) (parsed NumberRange, isValid bool) {
	first, last, isRange := strings.Cut(text, "-")
	if !isRange {
		last = first
	}
	minimum, firstError := strconv.ParseUint(strings.TrimSpace(first), 10, bitCount)
	maximum, lastError := strconv.ParseUint(strings.TrimSpace(last), 10, bitCount)
	return NumberRange{uint32(minimum), uint32(maximum)}, firstError == nil && lastError == nil && minimum <= maximum
}

// PrefixLengths holds the matching lengths in each family. A file may give one list for both.
type PrefixLengths struct {
	IPv4 []NumberRange `yaml:"ipv4,omitempty,flow"`
	IPv6 []NumberRange `yaml:"ipv6,omitempty,flow"`
}

// SelectForm implements yamlfile.Union.
func (l *PrefixLengths) SelectForm(kind yaml.Kind) (form any, store func() error) {
	if kind == yaml.MappingNode {
		return nil, nil
	}
	var ranges []NumberRange
	return &ranges, func() error {
		for _, lengths := range ranges {
			l.IPv6 = append(l.IPv6, lengths)
			if lengths.Min <= 32 {
				l.IPv4 = append(l.IPv4, NumberRange{lengths.Min, min(lengths.Max, 32)})
			}
		}
		return nil
	}
}

// iterateFamilies yields the address size of each family with its lengths.
func (l *PrefixLengths) iterateFamilies(yield func(maxLength int, ranges []NumberRange) bool) {
	_ = yield(32, l.IPv4) && yield(128, l.IPv6)
}

// formatRanges returns PrefixCondition.Lengths.
func (l *PrefixLengths) formatRanges() string {
	var texts []string
	for _, lengths := range l.IPv4 {
		texts = append(texts, fmt.Sprintf("0.0.0.0/0 ge %d le %d", lengths.Min, lengths.Max))
	}
	for _, lengths := range l.IPv6 {
		texts = append(texts, fmt.Sprintf("::/0 ge %d le %d", lengths.Min, lengths.Max))
	}
	return strings.Join(texts, ",")
}

// OriginState is the result of RPKI origin validation (RFC 6811 section 2).
type OriginState uint8

// The validation states.
const (
	OriginNotFound OriginState = iota
	OriginValid
	OriginInvalid
	// OriginStateCount is the number of states.
	OriginStateCount = 3
)

var originStateNames = [OriginStateCount]string{"not-found", "valid", "invalid"}

// String returns "not-found", "valid" or "invalid".
func (s OriginState) String() string { return originStateNames[s] }

// MarshalText implements encoding.TextMarshaler.
func (s OriginState) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *OriginState) UnmarshalText(text []byte) error {
	index := slices.Index(originStateNames[:], normalizeKeyword(string(text)))
	if index < 0 {
		return fmt.Errorf("%q is not valid, invalid or not-found", text)
	}
	*s = OriginState(index)
	return nil
}

func normalizeKeyword(text string) string { return strings.ReplaceAll(strings.ToLower(text), "_", "-") }

// NextHop is an address or a keyword.
type NextHop struct {
	Keyword string
	Address netip.Addr
}

// The keywords of a NextHop.
const (
	// NextHopDiscard, on import, drops the route's packets.
	NextHopDiscard = "discard"
	// NextHopSelf, on export, is the router's address toward the neighbor.
	NextHopSelf = "self"
)

// String returns the keyword or the address.
func (n NextHop) String() string {
	if n.Address.IsValid() {
		return n.Address.String()
	}
	return n.Keyword
}

// MarshalText implements encoding.TextMarshaler.
func (n NextHop) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *NextHop) UnmarshalText(text []byte) error {
	if keyword := normalizeKeyword(string(text)); keyword == NextHopDiscard || keyword == NextHopSelf {
		*n = NextHop{Keyword: keyword}
		return nil
	}
	address, err := netip.ParseAddr(string(text))
	if err != nil || !address.IsGlobalUnicast() && !address.IsLoopback() || address.Is4In6() || address.Zone() != "" {
		return fmt.Errorf("%q is not discard, self or a unicast address that is not link-local", text)
	}
	*n = NextHop{Address: address}
	return nil
}
