package config

import (
	"net/netip"
	"reflect"
)

// Action is the verdict of a policy term. Each action also names a built-in
// policy that applies it to every route.
type Action string

// The policy actions. A term without one applies its Set and evaluation continues.
const (
	Accept Action = "accept"
	Reject Action = "reject"
)

// NeighborList stands in a Match for the prefix list or AS list that the neighbor's settings name.
const NeighborList = "$neighbor"

// Policy is an ordered list of terms. The first matching term that has an
// action decides, and a route that reaches the end is rejected. Every term
// matches against the route as it entered the policy.
type Policy []Term

// Term applies Set and Action to the routes that satisfy Match.
type Term struct {
	// Name appears in the explanation of a route.
	Name   string `yaml:"name,omitempty"`
	Match  Match  `yaml:"match,omitempty"`
	Set    Set    `yaml:"set,omitempty"`
	Action Action `yaml:"action,omitempty"`
}

// Match is a conjunction of conditions. A list of values is satisfied by any one of them.
type Match struct {
	PrefixList string `yaml:"prefix_list,omitempty"`
	// CoveredBy matches the prefixes of a prefix list and all of their subnets.
	CoveredBy    string        `yaml:"covered_by,omitempty"`
	PrefixLength PrefixLengths `yaml:"prefix_length,omitempty,flow"`
	RPKI         []OriginState `yaml:"rpki,omitempty,flow"`
	// ASPath is a pattern of package pathpattern.
	ASPath       string     `yaml:"as_path,omitempty"`
	ASPathLength PathLength `yaml:"as_path_length,omitempty,flow"`
	// ASList matches a path with any AS of the list, and OriginASList one that ends with such an AS.
	ASList              string              `yaml:"as_list,omitempty"`
	OriginASList        string              `yaml:"origin_as_list,omitempty"`
	Communities         []Community         `yaml:"communities,omitempty,flow"`
	LargeCommunities    []LargeCommunity    `yaml:"large_communities,omitempty,flow"`
	ExtendedCommunities []ExtendedCommunity `yaml:"extended_communities,omitempty,flow"`
}

// Set lists attribute changes. Removals apply before additions.
type Set struct {
	LocalPreference *uint32 `yaml:"local_preference,omitempty"`
	MED             *uint32 `yaml:"med,omitempty"`
	// NextHop holds a keyword, or at most one address of each family.
	NextHop                   []NextHop           `yaml:"next_hop,omitempty,flow"`
	AddCommunities            []Community         `yaml:"add_communities,omitempty,flow"`
	RemoveCommunities         []Community         `yaml:"remove_communities,omitempty,flow"`
	AddLargeCommunities       []LargeCommunity    `yaml:"add_large_communities,omitempty,flow"`
	RemoveLargeCommunities    []LargeCommunity    `yaml:"remove_large_communities,omitempty,flow"`
	AddExtendedCommunities    []ExtendedCommunity `yaml:"add_extended_communities,omitempty,flow"`
	RemoveExtendedCommunities []ExtendedCommunity `yaml:"remove_extended_communities,omitempty,flow"`
	// RemoveAttributes holds type codes.
	RemoveAttributes []int `yaml:"remove_attributes,omitempty,flow"`
	// Prepend adds this many extra copies of the local AS on export, or of the
	// neighbor's AS on import.
	Prepend int `yaml:"prepend,omitempty"`
}

// Format returns the changes as one line of YAML, or "" if there are none.
func (s *Set) Format() string {
	if reflect.ValueOf(*s).IsZero() {
		return ""
	}
	return formatInline(*s)
}

// PrefixList matches a prefix if any of its ranges does.
type PrefixList []PrefixRange

// PrefixRange matches the subnets of Prefix whose length lies between MinLength
// and MaxLength. It is written "192.0.2.0/24", "10.0.0.0/8 le 24" or
// "10.0.0.0/8 ge 16 le 24".
type PrefixRange struct {
	Prefix               netip.Prefix
	MinLength, MaxLength uint8
}

// ASList holds AS numbers and ranges of them.
type ASList []NumberRange

// PathLength bounds the number of ASes in a path.
type PathLength struct {
	Min uint32  `yaml:"ge,omitempty"`
	Max *uint32 `yaml:"le,omitempty"`
}
