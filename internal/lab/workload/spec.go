// Package workload generates the routes that emulated neighbors announce.
//
// A Spec expands to a Universe: every prefix of a run, numbered in address
// order and partitioned into groups that share attributes. A Feed is one
// neighbor's view of it. A route is a pure function of the seed, the feed, the
// prefix index and a Variant, so nothing stores a table: a Spec, the FeedSpecs
// and the list of Changes determine what every neighbor announced at any time.
//
// Transfer orders and encodes a feed for one session, and Churn draws changes.
// Universe and Feed are immutable and safe for concurrent use.
package workload

import (
	"errors"
	"fmt"
	"strings"
)

const (
	// MaxPrefixCount bounds a universe, so that an index fits in 24 bits.
	MaxPrefixCount = 1 << indexBits
	// MaxFeedCount bounds the feed IDs, so that an ID fits in 16 bits.
	MaxFeedCount = 1 << 16
	// MaxExtraCommunities keeps every generated route within one 4096-byte UPDATE.
	MaxExtraCommunities = 800

	maxGeneratedPrefixCount    = 12_000_000
	defaultSingleHomedFraction = 0.01
	maxSingleHomedFraction     = 0.3
	reserveFraction            = 0.01
)

// Spec describes the prefixes of a run.
type Spec struct {
	Seed uint64 `yaml:"seed,omitempty" json:"seed"`
	// IPv4Prefixes and IPv6Prefixes are the sizes of a generated full feed.
	// Single-homed and reserve prefixes come in addition. With a file they are
	// upper limits, and both being 0 selects the whole file.
	IPv4Prefixes int `yaml:"ipv4_prefixes,omitempty" json:"ipv4_prefixes"`
	IPv6Prefixes int `yaml:"ipv6_prefixes,omitempty" json:"ipv6_prefixes"`
	// PrefixFile is a plain or gzip text file with one prefix on each line.
	PrefixFile string `yaml:"prefix_file,omitempty" json:"prefix_file,omitempty"`
	// RIBFile is an MRT RIB dump. Feed n announces the routes of its n-th
	// largest peer, modulo the peer count.
	RIBFile string `yaml:"rib_file,omitempty" json:"rib_file,omitempty"`
	// UpdateFile is an MRT update dump. Churn then repeats its changes in their
	// order instead of drawing changes. Without RIBFile the feeds start empty.
	UpdateFile string `yaml:"update_file,omitempty" json:"update_file,omitempty"`
	// KeepInvalidRoutes keeps what a router rejects of the files: martian prefixes, which are
	// otherwise omitted, and AS_SET segments (RFC 9774), which are otherwise removed from their paths.
	KeepInvalidRoutes bool `yaml:"keep_invalid_routes,omitempty" json:"keep_invalid_routes,omitempty"`
	// SingleHomedFraction is the number of prefixes that only one feed
	// announces, relative to a full feed. The default is 0.01.
	SingleHomedFraction float64 `yaml:"single_homed_fraction,omitempty" json:"single_homed_fraction,omitempty"`
	// ExtraCommunities lengthens the community list of every route.
	ExtraCommunities int `yaml:"extra_communities,omitempty" json:"extra_communities,omitempty"`
	// StationaryChurn returns changed routes to their initial attributes, so that the
	// number of attribute sets stays level, as in real feeds. It is off by default,
	// since the targets are set for the harder churn. Turn it on to tell a leak from
	// growth of the live data (journal/hour-of-churn.md).
	StationaryChurn bool `yaml:"stationary_churn,omitempty" json:"stationary_churn,omitempty"`
	// Markers adds MarkerCount IPv4 prefixes that are in no feed and that churn never draws.
	// A lab announces and withdraws them to time each takeover from outside.
	Markers     bool `yaml:"markers,omitempty" json:"markers,omitempty"`
	MarkerCount int  `yaml:"-" json:"marker_count,omitempty"`
	// FeedCount is the number of feeds in the whole run. The single-homed
	// prefixes are divided among the feed IDs below it.
	FeedCount int `yaml:"-" json:"feed_count"`
}

// HasFile reports whether the prefixes come from a file.
func (s Spec) HasFile() bool {
	return s.PrefixFile != "" || s.hasDump()
}

func (s Spec) hasDump() bool {
	return s.RIBFile != "" || s.UpdateFile != ""
}

// Validate checks the values of the spec, but does not read its files.
func (s Spec) Validate() error {
	switch {
	case s.IPv4Prefixes < 0 || s.IPv6Prefixes < 0:
		return fmt.Errorf("ipv4_prefixes %d and ipv6_prefixes %d must not be negative", s.IPv4Prefixes, s.IPv6Prefixes)
	case s.IPv4Prefixes > maxGeneratedPrefixCount-s.IPv6Prefixes:
		return fmt.Errorf("ipv4_prefixes %d and ipv6_prefixes %d exceed the limit of %d in total",
			s.IPv4Prefixes, s.IPv6Prefixes, maxGeneratedPrefixCount)
	case s.PrefixFile != "" && s.hasDump():
		return errors.New("prefix_file and the MRT dumps (rib_file, update_file) exclude each other")
	case s.Markers && (s.HasFile() || s.IPv4Prefixes == 0 && s.IPv6Prefixes > 0):
		return errors.New("markers needs generated IPv4 prefixes, and excludes prefix_file, rib_file and update_file")
	case !(s.SingleHomedFraction >= 0 && s.SingleHomedFraction <= maxSingleHomedFraction):
		return fmt.Errorf("single_homed_fraction %g is outside 0 to %g", s.SingleHomedFraction, maxSingleHomedFraction)
	case s.ExtraCommunities < 0 || s.ExtraCommunities > MaxExtraCommunities:
		return fmt.Errorf("extra_communities %d is outside 0 to %d", s.ExtraCommunities, MaxExtraCommunities)
	case s.FeedCount < 0 || s.FeedCount > MaxFeedCount:
		return fmt.Errorf("feed count %d is outside 0 to %d", s.FeedCount, MaxFeedCount)
	}
	return nil
}

// FeedSpec describes the routes of one neighbor.
type FeedSpec struct {
	// ID is unique in a run and below Spec.FeedCount.
	ID int `yaml:"-" json:"id"`
	// AS is the neighbor's AS. It must be a private or documentation number
	// (64496 to 65551, or from 4200000000), which generated paths never contain.
	AS uint32 `yaml:"-" json:"as"`
	// Internal makes this an iBGP feed: paths omit AS and routes carry LOCAL_PREF.
	Internal bool `yaml:"-" json:"internal,omitempty"`
	// Fraction is the share of the table in a partial feed. 0 and 1 mean a full feed.
	Fraction float64 `yaml:"fraction,omitempty" json:"fraction,omitempty"`
	// Empty makes the feed announce nothing.
	Empty bool `yaml:"empty,omitempty" json:"empty,omitempty"`
	// NoIPv4 and NoIPv6 omit an address family.
	NoIPv4 bool  `yaml:"-" json:"no_ipv4,omitempty"`
	NoIPv6 bool  `yaml:"-" json:"no_ipv6,omitempty"`
	Style  Style `yaml:"style,omitempty" json:"style,omitempty"`
	// Preference is the local preference that the router's import policy gives
	// to the feed. Churn uses it to aim changes at best paths.
	Preference uint32 `yaml:"-" json:"preference,omitempty"`
}

// Validate checks the values of the spec.
func (s FeedSpec) Validate() error {
	if !(s.Fraction >= 0 && s.Fraction <= 1) {
		return fmt.Errorf("feed fraction %g is outside 0 to 1", s.Fraction)
	}
	return nil
}

// Style is the order and packing of a table transfer.
type Style string

// The transfer styles. The empty Style means Mixed.
const (
	// Mixed chooses by feed ID: of 20 feeds, 17 are Packed, two are
	// AddressOrdered and one is Unpacked.
	Mixed Style = "mixed"
	// Packed sends each attribute set once, in random order.
	Packed Style = "packed"
	// AddressOrdered packs only adjacent prefixes, from a random start.
	AddressOrdered Style = "address-ordered"
	// Unpacked sends one prefix in each UPDATE, in random order.
	Unpacked Style = "unpacked"
)

// MarshalText implements encoding.TextMarshaler.
func (s Style) MarshalText() ([]byte, error) {
	return []byte(s), nil
}

// UnmarshalText implements encoding.TextUnmarshaler and ignores letter case.
func (s *Style) UnmarshalText(text []byte) error {
	for _, style := range []Style{"", Mixed, Packed, AddressOrdered, Unpacked} {
		if strings.EqualFold(string(text), string(style)) {
			*s = style
			return nil
		}
	}
	return fmt.Errorf("feed style %q is not one of %s, %s, %s and %s", text, Mixed, Packed, AddressOrdered, Unpacked)
}

func (s FeedSpec) resolveStyle() Style {
	switch {
	case s.Style != "" && s.Style != Mixed:
		return s.Style
	case s.ID%10 == 2:
		return AddressOrdered
	case s.ID%20 == 5:
		return Unpacked
	default:
		return Packed
	}
}

// Variant is the state of one route of one feed. Its high byte selects the
// path and its low byte the communities. Every variant other than Initial and
// Withdrawn is announced.
type Variant uint16

const (
	// Initial is the state before any change: announced if the feed contains the prefix.
	Initial Variant = 0
	// Withdrawn is not announced.
	Withdrawn Variant = 0xffff
)

// Change sets the variant of one route. It takes 16 bytes. A duplicate
// announcement repeats the current variant.
type Change struct {
	// Time is when the neighbor's table changed, in Unix nanoseconds. The
	// UPDATE follows as soon as the neighbor has a writable session.
	Time    int64
	Index   uint32
	Feed    uint16
	Variant Variant
}
