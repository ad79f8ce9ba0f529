package model

import (
	"net/netip"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/gaissmai/bart"

	"nsfr/internal/config"
	"nsfr/internal/lab/workload"
)

type policy []term

var acceptAll = policy{{Term: &config.Term{Action: config.Accept}}}

type term struct {
	*config.Term
	// prefixes and pattern are nil if the term has no such condition.
	prefixes   *prefixList
	pattern    *regexp.Regexp
	hasChanges bool
}

type prefixList struct {
	ranges config.PrefixList
	table  bart.Table[[]config.PrefixRange]
}

// compilePolicy resolves a chain. Without one, iBGP passes everything and
// eBGP nothing (RFC 8212).
func (r *router) compilePolicy(chain config.PolicyChain, isInternal bool) (compiled policy) {
	if chain == config.PolicyChain(config.Accept) || chain == "" && isInternal {
		return acceptAll
	}
	for _, configured := range r.settings.JoinPolicies(chain) {
		added := term{Term: &configured, hasChanges: !reflect.ValueOf(configured.Set).IsZero()}
		if configured.Match.PrefixList != "" {
			added.prefixes = r.getPrefixList(configured.Match.PrefixList)
		}
		if configured.Match.ASPath != "" {
			added.pattern = regexp.MustCompile(strings.ReplaceAll(configured.Match.ASPath, "_", `(?:^|$|[ ,{}])`))
		}
		compiled = append(compiled, added)
	}
	return compiled
}

func (r *router) getPrefixList(name string) *prefixList {
	if r.prefixLists[name] == nil {
		list := &prefixList{ranges: r.settings.PrefixLists[name]}
		for _, added := range list.ranges {
			existing, _ := list.table.Get(added.Prefix)
			list.table.Insert(added.Prefix, append(existing, added))
		}
		r.prefixLists[name] = list
	}
	return r.prefixLists[name]
}

func (l *prefixList) contains(prefix netip.Prefix) bool {
	length := uint8(prefix.Bits())
	for _, ranges := range l.table.Supernets(prefix) {
		for _, candidate := range ranges {
			if candidate.MinLength <= length && length <= candidate.MaxLength {
				return true
			}
		}
	}
	return false
}

// evaluate returns the verdict and the changes of the matching terms, in order.
func (p policy) evaluate(prefix netip.Prefix, attributes *workload.Attributes) (changes []*config.Set, isAccepted bool) {
	for _, candidate := range p {
		if !candidate.matches(prefix, attributes) {
			continue
		}
		if candidate.hasChanges {
			changes = append(changes, &candidate.Set)
		}
		if candidate.Action != "" {
			return changes, candidate.Action == config.Accept
		}
	}
	return nil, false
}

func (t term) matches(prefix netip.Prefix, attributes *workload.Attributes) bool {
	hasCommunity := func(community config.Community) bool {
		return slices.Contains(attributes.Communities, uint32(community))
	}
	hasLargeCommunity := func(community config.LargeCommunity) bool {
		return slices.Contains(attributes.LargeCommunities, [3]uint32(community[:]))
	}
	return (len(t.Match.Communities) == 0 || slices.ContainsFunc(t.Match.Communities, hasCommunity)) &&
		(len(t.Match.LargeCommunities) == 0 || slices.ContainsFunc(t.Match.LargeCommunities, hasLargeCommunity)) &&
		(t.prefixes == nil || t.prefixes.contains(prefix)) &&
		(t.pattern == nil || t.pattern.Match(formatASPath(attributes)))
}

func formatASPath(attributes *workload.Attributes) []byte {
	text := appendNumbers(make([]byte, 0, 64), attributes.ASPath, ' ')
	if len(attributes.ASSet) == 0 {
		return text
	}
	if len(text) > 0 {
		text = append(text, ' ')
	}
	return append(appendNumbers(append(text, '{'), attributes.ASSet, ','), '}')
}

func appendNumbers(text []byte, numbers []uint32, separator byte) []byte {
	for index, number := range numbers {
		if index > 0 {
			text = append(text, separator)
		}
		text = strconv.AppendUint(text, uint64(number), 10)
	}
	return text
}

// applyChanges replaces the attributes and their slices and never writes to them, so paths may share them.
func (p *path) applyChanges(changes []*config.Set, prependedAS uint32) {
	for _, change := range changes {
		p.copyAttributes()
		attributes := p.Attributes
		if change.LocalPreference != nil {
			attributes.LocalPreference, attributes.HasLocalPreference = *change.LocalPreference, true
		}
		if change.MED != nil {
			attributes.MED, attributes.HasMED = *change.MED, true
		}
		if change.Prepend > 0 {
			attributes.ASPath = append(slices.Repeat([]uint32{prependedAS}, change.Prepend), attributes.ASPath...)
		}
		attributes.Communities = editSet(attributes.Communities, change.RemoveCommunities, change.AddCommunities,
			func(community config.Community) uint32 { return uint32(community) })
		attributes.LargeCommunities = editSet(attributes.LargeCommunities, change.RemoveLargeCommunities, change.AddLargeCommunities,
			func(community config.LargeCommunity) [3]uint32 { return [3]uint32(community[:]) })
	}
}

func editSet[Member comparable, Configured any](members []Member, removed, added []Configured, convert func(Configured) Member) []Member {
	for _, configured := range removed {
		members = slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return member == convert(configured) })
	}
	for _, configured := range added {
		if member := convert(configured); !slices.Contains(members, member) {
			members = append(slices.Clip(members), member)
		}
	}
	return members
}
