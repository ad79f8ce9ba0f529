package config

import (
	"cmp"

	"go.yaml.in/yaml/v4"

	"nsfr/internal/wire/route"
)

// DefaultWarningPercent is the share of a prefix limit at which the router warns.
const DefaultWarningPercent = 80

// PrefixLimits bounds the prefixes that a neighbor sends in each family. A file may give one number for both.
type PrefixLimits struct {
	IPv4 int `json:"ipv4,omitempty" yaml:"ipv4,omitempty"`
	IPv6 int `json:"ipv6,omitempty" yaml:"ipv6,omitempty"`
	// WarningPercent is 0 for DefaultWarningPercent.
	WarningPercent int `json:"warning_percent,omitempty" yaml:"warning_percent,omitempty"`
}

// NewPrefixLimits gives both families limit.
func NewPrefixLimits(limit int) PrefixLimits { return PrefixLimits{IPv4: limit, IPv6: limit} }

// Get returns the limit of family.
func (l PrefixLimits) Get(family route.Family) int {
	if family == route.IPv4 {
		return l.IPv4
	}
	return l.IPv6
}

// GetHighest returns the highest limit among families.
func (l PrefixLimits) GetHighest(families ...route.Family) (limit int) {
	for _, family := range families {
		limit = max(limit, l.Get(family))
	}
	return limit
}

// IsNear reports whether prefixCount has reached the warning threshold of family.
func (l PrefixLimits) IsNear(family route.Family, prefixCount int) bool {
	return l.Get(family) > 0 && 100*float64(prefixCount) >= float64(l.Get(family))*float64(cmp.Or(l.WarningPercent, DefaultWarningPercent))
}

// inherit takes each unset field from parent.
func (l *PrefixLimits) inherit(parent PrefixLimits) {
	*l = PrefixLimits{cmp.Or(l.IPv4, parent.IPv4), cmp.Or(l.IPv6, parent.IPv6), cmp.Or(l.WarningPercent, parent.WarningPercent)}
}

// SelectForm implements yamlfile.Union.
func (l *PrefixLimits) SelectForm(kind yaml.Kind) (form any, store func() error) {
	if kind == yaml.MappingNode {
		return nil, nil
	}
	var limit int
	return &limit, func() error {
		*l = NewPrefixLimits(limit)
		return nil
	}
}

// MarshalYAML implements yaml.Marshaler.
func (l PrefixLimits) MarshalYAML() (any, error) {
	if l == NewPrefixLimits(l.IPv4) {
		return l.IPv4, nil
	}
	type fields PrefixLimits
	return fields(l), nil
}

func (v *validator) checkPrefixLimits(field path, limits PrefixLimits) {
	v.require(min(limits.IPv4, limits.IPv6) >= 0, field, "%d is negative", min(limits.IPv4, limits.IPv6))
	v.require(limits.WarningPercent >= 0 && limits.WarningPercent <= 100, field.With("warning_percent"),
		"%d is not from 1 to 100", limits.WarningPercent)
}
