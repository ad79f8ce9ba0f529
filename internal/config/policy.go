package config

import "net/netip"

// Action is the verdict of a policy term. Each action also names a built-in
// policy that applies it to every route.
type Action string

// The policy actions. A term without one applies its Set and evaluation continues.
const (
	Accept Action = "accept"
	Reject Action = "reject"
)

// Policy is an ordered list of terms. The first matching term that has an
// action decides, and a route that reaches the end is rejected. Every term
// matches against the route as it entered the policy.
type Policy []Term

// Term applies Set and Action to the routes that satisfy Match.
type Term struct {
	Match  Match  `yaml:"match,omitempty"`
	Set    Set    `yaml:"set,omitempty"`
	Action Action `yaml:"action,omitempty"`
}

// Match is a conjunction of conditions. A list of communities is satisfied by
// any one of them.
type Match struct {
	PrefixList string `yaml:"prefix_list,omitempty"`
	// ASPath is a pattern of package pathpattern.
	ASPath           string           `yaml:"as_path,omitempty"`
	Communities      []Community      `yaml:"communities,omitempty,flow"`
	LargeCommunities []LargeCommunity `yaml:"large_communities,omitempty,flow"`
}

// Set lists attribute changes. Removals apply before additions.
type Set struct {
	LocalPreference        *uint32          `yaml:"local_preference,omitempty"`
	MED                    *uint32          `yaml:"med,omitempty"`
	AddCommunities         []Community      `yaml:"add_communities,omitempty,flow"`
	RemoveCommunities      []Community      `yaml:"remove_communities,omitempty,flow"`
	AddLargeCommunities    []LargeCommunity `yaml:"add_large_communities,omitempty,flow"`
	RemoveLargeCommunities []LargeCommunity `yaml:"remove_large_communities,omitempty,flow"`
	// Prepend adds this many extra copies of the local AS on export, or of the
	// neighbor's AS on import.
	Prepend int `yaml:"prepend,omitempty"`
}

// Community is a standard community (RFC 1997), written "64500:100" or by its
// well-known name, such as "no-export".
type Community uint32

// LargeCommunity is a large community (RFC 8092), written "64500:1:2".
type LargeCommunity [3]uint32

// PrefixList matches a prefix if any of its ranges does.
type PrefixList []PrefixRange

// PrefixRange matches the subnets of Prefix whose length lies between MinLength
// and MaxLength. It is written "192.0.2.0/24", "10.0.0.0/8 le 24" or
// "10.0.0.0/8 ge 16 le 24".
type PrefixRange struct {
	Prefix               netip.Prefix
	MinLength, MaxLength uint8
}
