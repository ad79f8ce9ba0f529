//go:build blackbox

package router

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"nsfr/test/blackbox/wire"
)

// This file is a reference model of import policy, selection and export.

// pathAttributes is immutable once a route refers to it. -1 means that an attribute is absent.
type pathAttributes struct {
	origin                           byte
	path, communities, clusterList   []uint32
	med, localPreference, originator int64
	nextHop                          *peer
}

func (a *pathAttributes) format(nextHop netip.Addr) string {
	return fmt.Sprintf("origin %d path %v med %d preference %d communities %x originator %d clusters %v next hop %v", a.origin, a.path, a.med,
		a.localPreference, slices.Compact(slices.Sorted(slices.Values(a.communities))), a.originator, a.clusterList, nextHop)
}

// peer is a speaker with the routes that it announces and the model of its config.
type peer struct {
	*speaker
	entry                      fields
	isClient, hasNextHopSelf   bool
	isRouteServer              bool
	importPolicy, exportPolicy int

	routeMutex sync.Mutex
	routes     map[netip.Prefix]*pathAttributes
}

func (p *peer) isInternal() bool { return p.as == routerAS }
func (p *peer) isPortUp() bool   { return !p.isPortOmitted && p.port["disabled"] != true }
func (p *peer) isActive() bool   { return p.isPortUp() && p.neighbor != nil }

func (p *peer) getPeerAddress(prefix netip.Prefix) netip.Addr {
	if prefix.Addr().Is4() {
		return p.link.peerIPv4
	}
	return p.link.peerIPv6
}

func encodeWords(words ...uint32) (value []byte) {
	for _, word := range words {
		value = wire.NetworkOrder.AppendUint32(value, word)
	}
	return value
}

func (a *pathAttributes) encode(prefix netip.Prefix) wire.AttributeSet {
	set := wire.AttributeSet{wire.AttributeOrigin: {Flags: wire.FlagTransitive, Value: []byte{a.origin}}, wire.AttributeASPath: {Flags: wire.FlagTransitive, Value: wire.EncodeASPath(4, a.path...)}}
	if nextHop := a.nextHop.getPeerAddress(prefix); nextHop.Is4() {
		set[wire.AttributeNextHop] = wire.Attribute{Flags: wire.FlagTransitive, Value: nextHop.AsSlice()}
	} else {
		set[wire.AttributeMPReach] = wire.Attribute{Flags: wire.FlagOptional, Value: nextHop.AsSlice()}
	}
	if a.med >= 0 {
		set[wire.AttributeMED] = wire.Attribute{Flags: wire.FlagOptional, Value: encodeWords(uint32(a.med))}
	}
	if a.localPreference >= 0 {
		set[wire.AttributeLocalPreference] = wire.Attribute{Flags: wire.FlagTransitive, Value: encodeWords(uint32(a.localPreference))}
	}
	if a.originator >= 0 {
		set[wire.AttributeOriginatorID] = wire.Attribute{Flags: wire.FlagOptional, Value: encodeWords(uint32(a.originator))}
	}
	if len(a.clusterList) > 0 {
		set[wire.AttributeClusterList] = wire.Attribute{Flags: wire.FlagOptional, Value: encodeWords(a.clusterList...)}
	}
	if len(a.communities) > 0 {
		set[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: encodeWords(a.communities...)}
	}
	return set
}

func formatReceived(set wire.AttributeSet) string {
	getWords := func(typeCode byte) (words []uint32) {
		for word := range slices.Chunk(set[typeCode].Value, 4) {
			words = append(words, wire.NetworkOrder.Uint32(word))
		}
		return words
	}
	getInteger := func(typeCode byte) int64 {
		if words := getWords(typeCode); len(words) > 0 {
			return int64(words[0])
		}
		return -1
	}
	path, _ := wire.ParseASPath(4, set[wire.AttributeASPath].Value)
	nextHop, isIPv4 := netip.AddrFromSlice(set[wire.AttributeNextHop].Value)
	if !isIPv4 {
		nextHop, _ = netip.AddrFromSlice(set[wire.AttributeMPReach].Value)
	}
	return (&pathAttributes{
		origin: set[wire.AttributeOrigin].Value[0], path: path, communities: getWords(wire.AttributeCommunities), clusterList: getWords(wire.AttributeClusterList),
		med: getInteger(wire.AttributeMED), localPreference: getInteger(wire.AttributeLocalPreference), originator: getInteger(wire.AttributeOriginatorID),
	}).format(nextHop)
}

var prefixLists = fields{
	"list-0": []string{"0.0.0.0/0 ge 25", "::/0 ge 49"},
	"list-1": []string{"16.0.0.0/5 le 32", "2400::/13 le 128"},
	"list-2": []string{"0.0.0.0/0 ge 22 le 23", "::/0 ge 47 le 64"},
}

// getListMask has bit i set if list-i of prefixLists contains a prefix of generatePrefix.
func getListMask(prefix netip.Prefix) (mask int) {
	bits, address := prefix.Bits(), prefix.Addr().As16()
	matches := [...]bool{bits >= 49, address[1] < 8, bits >= 47 && bits <= 64}
	if prefix.Addr().Is4() {
		matches = [...]bool{bits >= 25, address[12] < 24, bits == 22 || bits == 23}
	}
	for index, isMatch := range matches {
		if isMatch {
			mask |= 1 << index
		}
	}
	return mask
}

// generatePrefix maps index to a prefix in 16.0.0.0/4 or 2400::/12. Adjacent indexes give nested prefixes.
func generatePrefix(index int, isIPv6 bool) netip.Prefix {
	group := uint64(index/3+1) * 0x9e3779b97f4a7c15
	detail := uint64(index+1) * 0xd6e8feb86659fd93 >> 32
	if !isIPv6 {
		address := encodeWords(16<<24 | uint32(group>>36)&^0x3ff | uint32(detail>>8)&0x3ff)
		return netip.PrefixFrom(netip.AddrFrom4([4]byte(address)), []int{22, 23, 24, 24, 25, 27, 30, 32}[detail%8]).Masked()
	}
	var address [16]byte
	wire.NetworkOrder.PutUint64(address[:], 0x240<<52|group>>60<<48|group>>24&0xfffff<<20|detail>>8&0xf<<16)
	return netip.PrefixFrom(netip.AddrFrom16(address), []int{44, 45, 47, 48, 48, 49, 64, 65}[detail%8]).Masked()
}

// policyTerm uses -1 or 0 for an absent field.
type policyTerm struct {
	listIndex                                     int
	matchCommunity, addCommunity, removeCommunity uint32
	localPreference, med                          int64
	prependCount                                  int
	action                                        string
}

type policyModel []policyTerm

func generateCommunity(random *rand.Rand) uint32 { return 100<<16 | (1 + random.Uint32N(5)) }

func generatePolicy(random *rand.Rand, mayPrepend bool) (terms policyModel) {
	for termCount := 1 + random.IntN(3); len(terms) < termCount; {
		term := policyTerm{listIndex: -1, localPreference: -1, med: -1, action: "accept"}
		if len(terms) < termCount-1 {
			if term.listIndex = random.IntN(4) - 1; term.listIndex < 0 || random.IntN(3) == 0 {
				term.matchCommunity = generateCommunity(random)
			}
			if random.IntN(3) == 0 {
				term.action = "reject"
			}
		}
		for count := random.IntN(3); count > 0 && term.action != "reject"; count-- {
			switch random.IntN(6) {
			case 0:
				term.localPreference = []int64{90, 100, 110, 3_000_000, 3_000_001}[random.IntN(5)]
			case 1:
				term.med = 1 + random.Int64N(3)
			case 2, 3:
				term.addCommunity = generateCommunity(random)
			case 4:
				term.removeCommunity = generateCommunity(random)
			case 5:
				if mayPrepend {
					term.prependCount = 1
				}
			}
		}
		terms = append(terms, term)
	}
	return terms
}

func (terms policyModel) encode() (encoded []fields) {
	formatCommunity := func(value uint32) []string { return []string{fmt.Sprintf("%d:%d", value>>16, value&0xffff)} }
	for _, term := range terms {
		entry := fields{"action": term.action}
		addField := func(isPresent bool, section, name string, value any) {
			if isPresent {
				if entry[section] == nil {
					entry[section] = fields{}
				}
				entry[section].(fields)[name] = value
			}
		}
		addField(term.listIndex >= 0, "match", "prefix_list", fmt.Sprintf("list-%d", term.listIndex))
		addField(term.matchCommunity != 0, "match", "communities", formatCommunity(term.matchCommunity))
		addField(term.localPreference >= 0, "set", "local_preference", term.localPreference)
		addField(term.med >= 0, "set", "med", term.med)
		addField(term.addCommunity != 0, "set", "add_communities", formatCommunity(term.addCommunity))
		addField(term.removeCommunity != 0, "set", "remove_communities", formatCommunity(term.removeCommunity))
		addField(term.prependCount > 0, "set", "prepend", term.prependCount)
		encoded = append(encoded, entry)
	}
	return encoded
}

// apply returns nil for a rejected route.
func (terms policyModel) apply(attributes pathAttributes, listMask int, prependedAS uint32) *pathAttributes {
	for _, term := range terms {
		if term.listIndex >= 0 && listMask>>term.listIndex&1 == 0 || term.matchCommunity != 0 && !slices.Contains(attributes.communities, term.matchCommunity) {
			continue
		}
		if term.action == "reject" {
			return nil
		}
		if term.localPreference >= 0 {
			attributes.localPreference = term.localPreference
		}
		if term.med >= 0 {
			attributes.med = term.med
		}
		attributes.communities = slices.DeleteFunc(slices.Clone(attributes.communities), func(value uint32) bool { return value == term.removeCommunity })
		if term.addCommunity != 0 {
			attributes.communities = append(attributes.communities, term.addCommunity)
		}
		attributes.path = append(slices.Repeat([]uint32{prependedAS}, term.prependCount), attributes.path...)
		return &attributes
	}
	return nil
}

type modelPath struct {
	*pathAttributes
	source *peer // nil for a local route
}

func (p modelPath) getRouterID() int64 {
	if p.originator >= 0 {
		return p.originator
	}
	address := p.source.options.routerID.As4()
	return int64(wire.NetworkOrder.Uint32(address[:]))
}

func (p modelPath) getFirstAS() uint32 {
	if len(p.path) == 0 {
		return 0
	}
	return p.path[0]
}

// selectBestPath applies RFC 4271 section 9.1.2.2 to the paths whose next hop is not excluded.
func selectBestPath(paths []modelPath, excluded *peer, alwaysCompareMED bool) (best modelPath) {
	compareRanks := func(a, b modelPath) int {
		return cmp.Or(cmp.Compare(b.localPreference, a.localPreference), cmp.Compare(len(a.path), len(b.path)), cmp.Compare(a.origin, b.origin))
	}
	getDistance := func(path modelPath) int {
		if path.source.isInternal() {
			return 1
		}
		return 0
	}
	for _, path := range paths {
		if path.nextHop == excluded || slices.ContainsFunc(paths, func(other modelPath) bool {
			return other.nextHop != excluded && compareRanks(path, other) == 0 && (alwaysCompareMED || path.getFirstAS() == other.getFirstAS()) && max(other.med, 0) < max(path.med, 0)
		}) {
			continue
		}
		if best.source == nil || cmp.Or(compareRanks(path, best), cmp.Compare(getDistance(path), getDistance(best)), cmp.Compare(path.getRouterID(), best.getRouterID()),
			cmp.Compare(len(path.clusterList), len(best.clusterList)), path.source.link.peerIPv4.Compare(best.source.link.peerIPv4)) < 0 {
			best = path
		}
	}
	return best
}

const routerIdentifier = 192<<24 | 2<<8 | 1

// formatExport returns "" if receiver does not get the path.
func formatExport(path modelPath, prefix netip.Prefix, receiver *peer, policy policyModel) string {
	isReflected := path.source != nil && path.source.isInternal() && receiver.isInternal()
	if path.source == receiver || isReflected && !path.source.isClient && !receiver.isClient {
		return ""
	}
	input := *path.pathAttributes
	if !receiver.isInternal() {
		input.med = -1
	}
	output := policy.apply(input, getListMask(prefix), routerAS)
	if output == nil {
		return ""
	}
	if !receiver.isInternal() {
		output.localPreference, output.originator, output.clusterList, output.path = -1, -1, nil, append([]uint32{routerAS}, output.path...)
	} else if isReflected {
		output.originator, output.clusterList = path.getRouterID(), append([]uint32{routerIdentifier}, output.clusterList...)
	}
	switch {
	case receiver.isInternal() && !receiver.hasNextHopSelf && path.source != nil:
		return output.format(path.nextHop.getPeerAddress(prefix))
	case prefix.Addr().Is4():
		return output.format(receiver.link.localIPv4)
	default:
		return output.format(receiver.link.localIPv6)
	}
}
