//go:build blackbox

package router

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

var (
	firstModelSeed = flag.Uint64("model-seed", 1, "first seed of TestRandomRoutesMatchModel")
	modelSeedCount = flag.Uint64("model-seeds", 3, "number of seeds of TestRandomRoutesMatchModel")
	roundCount     = flag.Int("model-rounds", 100, "rounds for each seed of TestRandomRoutesMatchModel")
)

// routingModelRoute is a path in an independent model of import policy, selection and export. A negative integer means absent.
type routingModelRoute struct {
	path                             []uint32
	origin                           byte
	med, localPreference, originator int64
	communities, large, clusters     []uint32 // large holds the last part of 64500:1:N
	aggregatorAS                     uint32
	nextHop                          netip.Addr
	hasUnknown                       bool
}

type modelRange struct {
	prefix   netip.Prefix
	min, max int
}

type modelTerm struct {
	list, pattern, action              string
	communities, large                 []uint32
	add, remove, addLarge, removeLarge []uint32
	med, localPreference               int64
	prependCount                       int
}

type modelStatic struct {
	nextHop    *speaker // nil discards
	originates bool
}

type routingModel struct {
	*router
	random           *rand.Rand
	prefixes         []netip.Prefix
	received         map[*speaker]map[netip.Prefix]routingModelRoute
	lists            map[string][]modelRange
	policies         map[string][]modelTerm
	statics          map[netip.Prefix]modelStatic
	expressions      map[string]*regexp.Regexp
	alwaysCompareMED bool
}

const modelRouterID = 192<<24 | 2<<8 | 1

var (
	modelASNumbers   = []uint32{1, 17, 174, 1740, 3356, 64501, 64502, 64512, 65535, 65536, 1000000, 4200000001, 4294967295, 32942}
	modelCommunities = []uint32{64500<<16 | 1, 64500<<16 | 2, 64501<<16 | 1, 5, 0xffff029a, 64500<<16 | 3}
	modelPatterns    = []string{"_174_", "174", "^64501_", "_3356$", "^$", "^6450[12](_6450[12])*$", "_6451[2-9]_", "_(17|65536|4200000001)_",
		"^[0-9]+$", "^([0-9]+_){3}", "_1000000_.*_1$", `\b17\b`, "_4294967295$", "_42[0-9]{8}_", "^64501_174_|_1_1_", "1.{12}$", "^[^ ]+ [^ ]+$", "_32942_"}
)

func pickOne[T any](m *routingModel, values ...T) T { return values[m.random.IntN(len(values))] }

func pickSome[T any](m *routingModel, maxCount int, values ...T) (picked []T) {
	for range m.random.IntN(maxCount + 1) {
		picked = append(picked, pickOne(m, values...))
	}
	return picked
}

func (m *routingModel) isOneIn(count int) bool { return m.random.IntN(count) == 0 }

func getPeer(s *speaker, prefix netip.Prefix) netip.Addr {
	if prefix.Addr().Is4() {
		return s.link.peerIPv4
	}
	return s.link.peerIPv6
}

func (m *routingModel) generateRoute(s *speaker, prefix netip.Prefix) routingModelRoute {
	route := routingModelRoute{
		path: pickSome(m, pickOne(m, 0, 1, 1, 2, 10), modelASNumbers...), origin: pickOne[byte](m, 0, 0, 0, 0, 1, 2),
		med: pickOne[int64](m, -1, -1, 0, 5, 10, 70000, 1<<32-1), localPreference: -1, originator: -1,
		communities: pickSome(m, pickOne(m, 2, 2, 9, 70), modelCommunities...), large: pickSome[uint32](m, 2, 1, 2, 3), nextHop: getPeer(s, prefix),
		aggregatorAS: pickOne[uint32](m, 0, 0, 0, 174, 70000), hasUnknown: m.isOneIn(8),
	}
	if m.isOneIn(40) {
		route.path = append(route.path, slices.Repeat([]uint32{174}, 240+m.random.IntN(30))...)
	}
	if m.isOneIn(40) {
		route.path = slices.Insert(route.path, m.random.IntN(len(route.path)+1), routerAS)
	}
	if m.isOneIn(15) {
		route.communities = append(route.communities, pickOne[uint32](m, 0xffffff01, 0xffffff02, 0xffffff03))
	}
	if m.isOneIn(12) {
		route.nextHop = getPeer(pickOne(m, m.speakers...), prefix)
	} else if m.isOneIn(40) {
		route.nextHop = route.nextHop.Next()
	}
	if s.as != routerAS && !m.isOneIn(8) {
		route.path = append([]uint32{s.as}, route.path...)
	} else if !m.isOneIn(6) {
		route.path = append([]uint32{pickOne[uint32](m, 64501, 64502)}, route.path...)
	}
	if s.as == routerAS || m.isOneIn(10) {
		route.localPreference = pickOne(m, -1, 100, 100, 100, 100, 0, 200, 1<<21-1, 1<<21, 1<<32-1, int64(m.random.IntN(100)), int64(m.random.IntN(100)))
		if m.isOneIn(2) {
			route.originator = pickOne[int64](m, 1, 2, 3, 1<<32-1, 192<<24|168<<16|5<<8|2, modelRouterID)
			route.clusters = pickSome[uint32](m, 3, 7, 8, 9, 10, 11, 12, 13, 14, modelRouterID)
		}
	}
	return route
}

func narrowAS(as uint32) uint32 {
	if as > 0xffff {
		return wire.ASTrans
	}
	return as
}

func (route routingModelRoute) encode(asSize int) wire.AttributeSet {
	const optionalTransitive = wire.FlagOptional | wire.FlagTransitive
	attributes := wire.AttributeSet{wire.AttributeOrigin: {Flags: wire.FlagTransitive, Value: []byte{route.origin}}, wire.AttributeASPath: {Flags: wire.FlagTransitive, Value: wire.EncodeASPath(4, route.path...)}}
	if route.aggregatorAS != 0 {
		attributes[wire.AttributeAggregator] = wire.Attribute{Flags: optionalTransitive, Value: encodeWords(route.aggregatorAS, 9)}
	}
	if asSize == 2 {
		var narrowed []uint32
		for _, as := range route.path {
			narrowed = append(narrowed, narrowAS(as))
		}
		if attributes[wire.AttributeASPath] = (wire.Attribute{Flags: wire.FlagTransitive, Value: wire.EncodeASPath(2, narrowed...)}); !slices.Equal(narrowed, route.path) {
			attributes[wire.AttributeAS4Path] = wire.Attribute{Flags: optionalTransitive, Value: wire.EncodeASPath(4, route.path...)}
		}
		if route.aggregatorAS > 0xffff {
			attributes[wire.AttributeAS4Aggregator] = attributes[wire.AttributeAggregator]
		}
		if route.aggregatorAS != 0 {
			attributes[wire.AttributeAggregator] = wire.Attribute{Flags: optionalTransitive, Value: encodeWords(narrowAS(route.aggregatorAS), 9)[2:]}
		}
	}
	if route.nextHop.Is4() {
		attributes[wire.AttributeNextHop] = wire.Attribute{Flags: wire.FlagTransitive, Value: route.nextHop.AsSlice()}
	} else {
		attributes[wire.AttributeMPReach] = wire.Attribute{Flags: wire.FlagOptional, Value: route.nextHop.AsSlice()}
	}
	addInteger := func(typeCode, flags byte, value int64) {
		if value >= 0 {
			attributes[typeCode] = wire.Attribute{Flags: flags, Value: encodeWords(uint32(value))}
		}
	}
	addInteger(wire.AttributeMED, wire.FlagOptional, route.med)
	addInteger(wire.AttributeLocalPreference, wire.FlagTransitive, route.localPreference)
	addInteger(wire.AttributeOriginatorID, wire.FlagOptional, route.originator)
	if len(route.communities) > 0 {
		attributes[wire.AttributeCommunities] = wire.Attribute{Flags: optionalTransitive, Value: encodeWords(route.communities...)}
	}
	if len(route.clusters) > 0 {
		attributes[wire.AttributeClusterList] = wire.Attribute{Flags: wire.FlagOptional, Value: encodeWords(route.clusters...)}
	}
	for _, value := range route.large {
		attributes[wire.AttributeLargeCommunities] = wire.Attribute{Flags: optionalTransitive, Value: append(attributes[wire.AttributeLargeCommunities].Value, encodeWords(routerAS, 1, value)...)}
	}
	if route.hasUnknown {
		attributes[200] = wire.Attribute{Flags: optionalTransitive | wire.FlagPartial, Value: []byte{1, 2, 3}}
	}
	return attributes
}

// formatAttributes ignores the segmentation of AS paths and the order of large communities.
func formatAttributes(attributes wire.AttributeSet, asSize int) string {
	var text strings.Builder
	for _, typeCode := range slices.Sorted(maps.Keys(attributes)) {
		entry := attributes[typeCode]
		value := fmt.Sprintf("%x", entry.Value)
		switch typeCode {
		case wire.AttributeASPath:
			value = fmt.Sprint(wire.ParseASPath(asSize, entry.Value))
		case wire.AttributeAS4Path:
			value = fmt.Sprint(wire.ParseASPath(4, entry.Value))
		case wire.AttributeLargeCommunities:
			value = fmt.Sprintf("%x", slices.SortedFunc(slices.Chunk(entry.Value, 12), slices.Compare))
		}
		fmt.Fprintf(&text, "%d/%x=%s ", typeCode, entry.Flags, value)
	}
	return text.String()
}

func (m *routingModel) generatePolicy() (terms []modelTerm) {
	for range 1 + m.random.IntN(5) {
		term := modelTerm{
			action: pickOne(m, "", "", "accept", "reject"), med: pickOne[int64](m, -1, -1, -1, 0, 7), localPreference: pickOne[int64](m, -1, -1, -1, -1, 100, 0, 200),
			prependCount: pickOne(m, 0, 0, 0, 0, 0, 1, 32), add: pickSome(m, 1, modelCommunities...), remove: pickSome(m, 2, modelCommunities...),
			addLarge: pickSome[uint32](m, 1, 1, 2, 3), removeLarge: pickSome[uint32](m, 1, 1, 2, 3),
		}
		for range 1 + m.random.IntN(2) {
			switch m.random.IntN(5) {
			case 0, 1:
				term.list = fmt.Sprint("list-", m.random.IntN(12))
			case 2:
				term.pattern = pickOne(m, modelPatterns...)
			case 3:
				term.communities = append(pickSome(m, 1, modelCommunities...), pickOne(m, modelCommunities...))
			case 4:
				term.large = []uint32{pickOne[uint32](m, 1, 2, 3)}
			}
		}
		terms = append(terms, term)
	}
	if m.isOneIn(4) {
		for index := range 12 {
			terms = append(terms, modelTerm{list: fmt.Sprint("list-", index), med: int64(index), localPreference: -1})
		}
	}
	if !m.isOneIn(8) {
		terms = append(terms, modelTerm{action: "accept", med: -1, localPreference: -1})
	}
	return terms
}

func (m *routingModel) generateList() (ranges []modelRange) {
	for range 1 + m.random.IntN(30) {
		member := pickOne(m, m.prefixes...)
		prefix := netip.PrefixFrom(member.Addr(), pickOne(m, member.Bits(), m.random.IntN(member.Bits()+1))).Masked()
		minLength := pickOne(m, prefix.Bits(), member.Bits(), prefix.Bits()+m.random.IntN(prefix.Addr().BitLen()-prefix.Bits()+1))
		ranges = append(ranges, modelRange{prefix, minLength, minLength + m.random.IntN(prefix.Addr().BitLen()-minLength+1)})
	}
	return ranges
}

func (m *routingModel) updateConfig() {
	lists, policies, routes := fields{}, fields{}, []fields{}
	for name, ranges := range m.lists {
		var texts []string
		for _, entry := range ranges {
			texts = append(texts, fmt.Sprintf("%v ge %d le %d", entry.prefix, entry.min, entry.max))
		}
		lists[name] = texts
	}
	for name, terms := range m.policies {
		var encodedTerms []fields
		for _, term := range terms {
			match, set := fields{}, fields{"prepend": term.prependCount}
			encoded := fields{"set": set}
			addList := func(target fields, key string, values []uint32) {
				var texts []string
				for _, value := range values {
					if strings.Contains(key, "large") {
						texts = append(texts, fmt.Sprintf("%d:1:%d", routerAS, value))
					} else {
						texts = append(texts, fmt.Sprintf("%d:%d", value>>16, value&0xffff))
					}
					target[key] = texts
				}
			}
			addIf := func(isPresent bool, target fields, key string, value any) {
				if isPresent {
					target[key] = value
				}
			}
			addList(match, "communities", term.communities)
			addList(match, "large_communities", term.large)
			addList(set, "add_communities", term.add)
			addList(set, "remove_communities", term.remove)
			addList(set, "add_large_communities", term.addLarge)
			addList(set, "remove_large_communities", term.removeLarge)
			addIf(term.list != "", match, "prefix_list", term.list)
			addIf(term.pattern != "", match, "as_path", term.pattern)
			addIf(term.med >= 0, set, "med", term.med)
			addIf(term.localPreference >= 0, set, "local_preference", term.localPreference)
			addIf(term.action != "", encoded, "action", term.action)
			addIf(len(match) > 0, encoded, "match", match)
			encodedTerms = append(encodedTerms, encoded)
		}
		policies[name] = encodedTerms
	}
	for prefix, static := range m.statics {
		entry := fields{"prefix": prefix}
		if static.originates {
			entry["originate"] = true
		}
		if static.nextHop == nil {
			entry["discard"] = true
		} else {
			entry["next_hop"] = getPeer(static.nextHop, prefix)
		}
		routes = append(routes, entry)
	}
	m.config["prefix_lists"], m.config["policies"], m.config["routes"] = lists, policies, routes
	m.config["bgp"].(fields)["always_compare_med"] = m.alwaysCompareMED
}

func (m *routingModel) matchesPath(pattern string, path []uint32) bool {
	if m.expressions[pattern] == nil {
		m.expressions[pattern] = regexp.MustCompile(strings.ReplaceAll(pattern, "_", "(?:^| |$)"))
	}
	return m.expressions[pattern].MatchString(strings.Trim(fmt.Sprint(path), "[]"))
}

func containsAny(list, values []uint32) bool {
	return slices.ContainsFunc(values, func(value uint32) bool { return slices.Contains(list, value) })
}

func editList(list, removals, additions []uint32) []uint32 {
	list = slices.DeleteFunc(slices.Clone(list), func(value uint32) bool { return slices.Contains(removals, value) })
	for _, value := range additions {
		if !slices.Contains(list, value) {
			list = append(list, value)
		}
	}
	return list
}

func (m *routingModel) applyPolicy(name string, prefix netip.Prefix, input routingModelRoute, prependedAS uint32) (output routingModelRoute, isAccepted bool) {
	output = input
	for _, term := range m.policies[name] {
		isInRange := func(entry modelRange) bool {
			return entry.prefix.Contains(prefix.Addr()) && prefix.Bits() >= entry.min && prefix.Bits() <= entry.max
		}
		if term.list != "" && !slices.ContainsFunc(m.lists[term.list], isInRange) || term.pattern != "" && !m.matchesPath(term.pattern, input.path) ||
			term.communities != nil && !containsAny(input.communities, term.communities) || term.large != nil && !containsAny(input.large, term.large) {
			continue
		}
		if term.med >= 0 {
			output.med = term.med
		}
		if term.localPreference >= 0 {
			output.localPreference = term.localPreference
		}
		output.path = append(slices.Repeat([]uint32{prependedAS}, term.prependCount), output.path...)
		output.communities, output.large = editList(output.communities, term.remove, term.add), editList(output.large, term.removeLarge, term.addLarge)
		if term.action != "" {
			return output, term.action == "accept"
		}
	}
	return output, name == "accept"
}

type modelCandidate struct {
	routingModelRoute
	source *speaker // nil for a local route
	port   string
}

func isPortUp(s *speaker) bool { return s.port["disabled"] != true }

func (route routingModelRoute) getFirstAS() uint32 { return append(slices.Clone(route.path), 0)[0] }

// selectPath applies RFC 4271 section 9.1.2.2 and RFC 4456 section 9. port is "" if the prefix has no route.
func (m *routingModel) selectPath(prefix netip.Prefix) (best modelCandidate, isExported bool) {
	if static, isStatic := m.statics[prefix]; isStatic && (static.nextHop == nil || isPortUp(static.nextHop)) {
		best = modelCandidate{routingModelRoute: routingModelRoute{med: -1, localPreference: 100, originator: -1}, port: "discard"}
		if static.nextHop != nil {
			best.port = static.nextHop.port["name"].(string)
		}
		return best, static.originates
	}
	var candidates []modelCandidate
	for _, s := range m.speakers {
		route, isReceived := m.received[s][prefix]
		if s.as != routerAS {
			route.localPreference, route.originator, route.clusters = -1, -1, nil
		}
		if !isReceived || slices.Contains(route.path, routerAS) || route.originator == modelRouterID || slices.Contains(route.clusters, modelRouterID) ||
			s.as != routerAS && s.neighbor["enforce_first_as"] != false && route.getFirstAS() != s.as {
			continue
		}
		if s.as != routerAS && s.neighbor["enforce_link_next_hop"] == true && route.nextHop != getPeer(s, prefix) {
			continue
		}
		if route.localPreference < 0 {
			route.localPreference = 100
		}
		route, isAccepted := m.applyPolicy(s.neighbor["import"].(string), prefix, route, s.as)
		portIndex := slices.IndexFunc(m.speakers, func(other *speaker) bool { return getPeer(other, prefix) == route.nextHop && isPortUp(other) })
		if isAccepted && portIndex >= 0 {
			candidates = append(candidates, modelCandidate{route, s, m.speakers[portIndex].port["name"].(string)})
		}
	}
	if len(candidates) == 0 {
		return best, false
	}
	keepLowest := func(getKey func(modelCandidate) int64) {
		lowest := getKey(slices.MinFunc(candidates, func(a, b modelCandidate) int { return cmp.Compare(getKey(a), getKey(b)) }))
		candidates = slices.DeleteFunc(candidates, func(c modelCandidate) bool { return getKey(c) != lowest })
	}
	keepLowest(func(c modelCandidate) int64 { return -c.localPreference })
	keepLowest(func(c modelCandidate) int64 { return int64(len(c.path)) })
	keepLowest(func(c modelCandidate) int64 { return int64(c.origin) })
	tied := slices.Clone(candidates)
	candidates = slices.DeleteFunc(candidates, func(c modelCandidate) bool {
		return slices.ContainsFunc(tied, func(other modelCandidate) bool {
			return (m.alwaysCompareMED || other.getFirstAS() == c.getFirstAS()) && max(other.med, 0) < c.med
		})
	})
	keepLowest(func(c modelCandidate) int64 { return map[bool]int64{true: 1}[c.source.as == routerAS] })
	keepLowest(modelCandidate.getOriginator)
	keepLowest(func(c modelCandidate) int64 { return int64(len(c.clusters)) })
	return candidates[0], true // The speakers are in ascending order of address.
}

func (c modelCandidate) getOriginator() int64 {
	if c.originator >= 0 {
		return c.originator
	}
	return int64(wire.NetworkOrder.Uint32(c.source.getOptions().routerID.AsSlice()))
}

func (m *routingModel) exportPath(prefix netip.Prefix, best modelCandidate, target *speaker) wire.AttributeSet {
	isClient := func(s *speaker) bool { return s.neighbor["route_reflector_client"] == true }
	isExternal, route := target.as != routerAS, best.routingModelRoute
	isReflected := !isExternal && best.source != nil && best.source.as == routerAS
	if best.source == target || !isPortUp(target) || slices.Contains(route.communities, 0xffffff02) ||
		isExternal && containsAny(route.communities, []uint32{0xffffff01, 0xffffff03}) || isReflected && !isClient(best.source) && !isClient(target) {
		return nil
	}
	if isExternal {
		route.med = -1
	}
	route, isAccepted := m.applyPolicy(target.neighbor["export"].(string), prefix, route, routerAS)
	if !isAccepted {
		return nil
	}
	if isExternal {
		route.path, route.localPreference, route.originator, route.clusters = append([]uint32{routerAS}, route.path...), -1, -1, nil
	} else if isReflected {
		route.originator, route.clusters = best.getOriginator(), append([]uint32{modelRouterID}, route.clusters...)
	}
	if isExternal || best.source == nil || target.neighbor["next_hop_self"] != false {
		route.nextHop = getPeer(target, prefix).Prev()
	}
	route.large = slices.Compact(slices.Sorted(slices.Values(route.large)))
	return route.encode(target.getASSize())
}

// waitForModel compares the FIB and each speaker's routes with the model, and returns the number of compared routes.
func (m *routingModel) waitForModel(description string) (routeCount int) {
	expectedFIB, expectedRoutes := map[netip.Prefix]string{}, map[*speaker]map[netip.Prefix]string{}
	for _, s := range m.speakers {
		expectedRoutes[s] = map[netip.Prefix]string{}
	}
	for _, prefix := range m.prefixes {
		best, isExported := m.selectPath(prefix)
		expectedFIB[prefix] = best.port
		for _, s := range m.speakers {
			if isExported {
				expectedRoutes[s][prefix] = formatAttributes(m.exportPath(prefix, best, s), s.getASSize())
				routeCount++
			}
		}
	}
	var differences []string
	var lastPrefix netip.Prefix
	if !pollCondition(15*time.Second, func() bool {
		differences = nil
		fib := m.getFIB()
		for _, prefix := range m.prefixes {
			for _, s := range m.speakers {
				if actual := formatAttributes(s.getRoute(prefix), s.getASSize()); actual != expectedRoutes[s][prefix] {
					lastPrefix = prefix
					differences = append(differences, fmt.Sprintf("%v at %s:\n  actual   %.600s\n  expected %.600s", prefix, s.port["name"], actual, expectedRoutes[s][prefix]))
				}
			}
			if fib[prefix] != expectedFIB[prefix] {
				lastPrefix = prefix
				differences = append(differences, fmt.Sprintf("the FIB port of %v is %q, expected %q", prefix, fib[prefix], expectedFIB[prefix]))
			}
		}
		return differences == nil
	}) {
		m.t.Fatalf("%d differences after %s:\n%s\n%.3000s\n%s", len(differences), description, strings.Join(differences[max(0, len(differences)-4):], "\n"),
			m.describeRoute(lastPrefix), m.describeCommand("show", "bgp", "summary"))
	}
	return routeCount
}

func (m *routingModel) sendRandomUpdates(count int) {
	for range count {
		s, start := pickOne(m, m.speakers...), m.random.IntN(len(m.prefixes))
		prefixes := slices.DeleteFunc(slices.Clone(m.prefixes[start:min(start+pickOne(m, 1, 1, 3, 20), len(m.prefixes))]),
			func(prefix netip.Prefix) bool { return wire.GetFamily(prefix) != wire.GetFamily(m.prefixes[start]) })
		if !isPortUp(s) {
			continue
		}
		route := m.generateRoute(s, prefixes[0])
		attributes, isWithdrawn := route.encode(s.getASSize()), m.isOneIn(3)
		switch {
		case !isWithdrawn:
			s.sendMessage(wire.EncodeAnnouncement(attributes, prefixes))
		case m.isOneIn(3): // RFC 7606 treats each of these as a withdrawal.
			asSet := wire.EncodeASPath(s.getASSize(), 5, 6)
			asSet[0] = pickOne[byte](m, 1, 3, 4, 9)
			maps.Copy(attributes, pickOne(m,
				wire.AttributeSet{wire.AttributeOrigin: {Flags: wire.FlagTransitive, Value: []byte{3}}},
				wire.AttributeSet{wire.AttributeOrigin: {Flags: wire.FlagOptional | wire.FlagTransitive, Value: []byte{0}}},
				wire.AttributeSet{wire.AttributeMED: {Flags: wire.FlagOptional, Value: []byte{1, 2, 3}}},
				wire.AttributeSet{wire.AttributeCommunities: {Flags: wire.FlagOptional | wire.FlagTransitive, Value: make([]byte, pickOne(m, 0, 5))}},
				wire.AttributeSet{wire.AttributeLargeCommunities: {Flags: wire.FlagOptional | wire.FlagTransitive, Value: make([]byte, pickOne(m, 0, 21))}},
				wire.AttributeSet{wire.AttributeExtendedCommunities: {Flags: wire.FlagOptional | wire.FlagTransitive, Value: make([]byte, 12)}},
				wire.AttributeSet{wire.AttributeASPath: {Flags: wire.FlagTransitive, Value: wire.EncodeASPath(s.getASSize(), slices.Insert(slices.Repeat([]uint32{narrowAS(s.as)}, 8), m.random.IntN(9), 0)...)}},
				wire.AttributeSet{wire.AttributeASPath: {Flags: wire.FlagTransitive, Value: append(wire.EncodeASPath(s.getASSize(), narrowAS(s.as)), asSet...)}},
			))
			s.sendMessage(wire.EncodeAnnouncement(attributes, prefixes))
		default:
			s.sendMessage(wire.EncodeWithdrawal(wire.GetFamily(prefixes[0]), prefixes))
		}
		for _, prefix := range prefixes {
			if m.received[s][prefix] = route; isWithdrawn {
				delete(m.received[s], prefix)
			}
		}
	}
}

// resendRoutes waits for a new session of s, and sends most of its routes and End-of-RIB.
func (m *routingModel) resendRoutes(s *speaker, previousOpenCount int) {
	waitUntil(m.t, 20*time.Second, "a new session", func() bool { return s.countOpens() > previousOpenCount && s.isEstablished() })
	for _, prefix := range m.prefixes {
		if route, isReceived := m.received[s][prefix]; isReceived && m.isOneIn(10) {
			delete(m.received[s], prefix)
		} else if isReceived {
			s.sendMessage(wire.EncodeAnnouncement(route.encode(s.getASSize()), []netip.Prefix{prefix}))
		}
	}
	s.sendTable()
}

func (m *routingModel) pickPolicyName() string {
	return pickOne(m, "accept", "accept", "policy-0", "policy-1", "policy-2", "policy-3", "policy-4")
}

func (m *routingModel) editConfig() {
	s := pickOne(m, m.speakers...)
	switch m.random.IntN(8) {
	case 0, 1:
		m.policies[fmt.Sprint("policy-", m.random.IntN(5))] = m.generatePolicy()
	case 2:
		m.lists[fmt.Sprint("list-", m.random.IntN(12))] = m.generateList()
	case 3:
		s.neighbor[pickOne(m, "import", "export")] = m.pickPolicyName()
	case 4:
		s.neighbor[pickOne(m, "enforce_first_as", "next_hop_self")] = m.isOneIn(2)
	case 5:
		m.alwaysCompareMED = m.isOneIn(3)
	case 6:
		clear(m.statics)
		for range m.random.IntN(20) {
			m.statics[pickOne(m, m.prefixes...)] = modelStatic{pickOne(m, nil, pickOne(m, m.speakers...)), m.isOneIn(2)}
		}
	}
}

func (m *routingModel) commitModel() {
	m.updateConfig()
	m.commitConfig()
}

func (m *routingModel) runRandomStep() (description string) {
	s := pickOne(m, m.speakers...)
	openCount := s.countOpens()
	switch choice := m.random.IntN(30); {
	case choice < 10:
		m.sendRandomUpdates(pickOne(m, 5, 50, 500))
		return "UPDATEs"
	case choice < 20:
		for range 1 + m.random.IntN(3) {
			for range 1 + m.random.IntN(4) {
				m.editConfig()
			}
			m.commitModel()
			m.sendRandomUpdates(pickOne(m, 0, 50))
		}
		return "commits"
	case choice < 22:
		m.waitUntilReady()
		if m.isOneIn(2) {
			m.editConfig()
			m.commitModel()
			m.waitUntilReady()
		}
		m.sendRandomUpdates(50)
		m.forceTakeover()
		return "a takeover"
	case !isPortUp(s):
		delete(s.port, "disabled")
		m.commitModel()
		m.resendRoutes(s, openCount)
		m.sendRandomUpdates(200)
		return "enabling a port"
	case choice < 23:
		s.port["disabled"] = true
		clear(m.received[s])
		m.commitModel()
		return "disabling a port"
	case choice < 26:
		s.disconnectSession()
		waitUntil(m.t, defaultTimeout, "the end of the session", func() bool { return !s.isEstablished() })
		m.editConfig()
		m.commitModel()
		s.setOptions(func(options *speakerOptions) {
			options.isOffline, options.routerID = false, netip.AddrFrom4([4]byte{pickOne[byte](m, 0, 200), 0, 0, byte(1 + m.random.IntN(4))})
			options.noFourByteAS, options.hasExtendedMessage = s.as <= 0xffff && m.isOneIn(3), m.isOneIn(2)
		})
		m.resendRoutes(s, openCount)
		return "a neighbor's restart"
	case choice < 28:
		s.setOffline(true)
		if s.as == routerAS && m.isOneIn(2) {
			s.neighbor["route_reflector_client"] = s.neighbor["route_reflector_client"] != true
		} else if m.isOneIn(2) {
			s.port["name"] = s.port["name"].(string) + "x"
		} else {
			s.port["card"] = (s.port["card"].(int) + 1) % defaultCardCount
		}
		m.commitModel()
		waitUntil(m.t, defaultTimeout, "the end of the session", func() bool { return !s.isEstablished() })
		time.Sleep(1500 * time.Millisecond)
		s.setOffline(false)
		m.resendRoutes(s, openCount)
		return "a commit with a reset"
	default:
		s.Mutex.Lock()
		clear(s.state.Routes)
		s.Mutex.Unlock()
		s.sendMessage(wire.EncodeMessage(wire.MessageRouteRefresh, []byte{0, wire.AFIIPv4, 0, wire.SAFIUnicast}))
		s.sendMessage(wire.EncodeMessage(wire.MessageRouteRefresh, []byte{0, wire.AFIIPv6, 0, wire.SAFIUnicast}))
		return "a route refresh"
	}
}

func runModel(t *testing.T, seed uint64) {
	m := &routingModel{
		router: newRouter(t), random: rand.New(rand.NewPCG(seed, 0)), received: map[*speaker]map[netip.Prefix]routingModelRoute{},
		lists: map[string][]modelRange{}, policies: map[string][]modelTerm{}, statics: map[netip.Prefix]modelStatic{}, expressions: map[string]*regexp.Regexp{},
	}
	for _, addressSize := range []int{4, 16} {
		for range 200 {
			addressBytes := []byte{0x20}
			for len(addressBytes) < addressSize {
				addressBytes = append(addressBytes, pickOne[byte](m, 0, 0, 1, 0x80, 0xff))
			}
			address, _ := netip.AddrFromSlice(addressBytes)
			if prefix := netip.PrefixFrom(address, m.random.IntN(8*addressSize+1)).Masked(); !slices.Contains(m.prefixes, prefix) {
				m.prefixes = append(m.prefixes, prefix)
			}
		}
	}
	for index := range 12 {
		m.lists[fmt.Sprint("list-", index)] = m.generateList()
		m.policies[fmt.Sprint("policy-", index%5)] = m.generatePolicy()
	}
	for _, as := range []uint32{64501, 64502, pickOne[uint32](m, 64501, 64503), 4200000001, routerAS, routerAS, routerAS, 64504, routerAS}[:pickOne(m, 4, 7, 9, 9)] {
		s := m.addSpeaker(as, speakerOptions{noFourByteAS: as <= 0xffff && m.isOneIn(4), isTableDeferred: true, routerID: netip.AddrFrom4([4]byte{0, 0, 0, byte(1 + m.random.IntN(6))})})
		s.neighbor["import"], s.neighbor["export"], m.received[s] = m.pickPolicyName(), m.pickPolicyName(), map[netip.Prefix]routingModelRoute{}
		s.neighbor["route_reflector_client"] = as == routerAS && m.isOneIn(2)
		s.neighbor["enforce_link_next_hop"] = len(m.speakers)%3 == 0
	}
	m.updateConfig()
	m.startRouter()
	for _, s := range m.speakers {
		s.sendTable()
	}
	m.sendRandomUpdates(1000)
	routeCount := m.waitForModel("the first UPDATEs")
	for round := range *roundCount {
		routeCount += m.waitForModel(fmt.Sprintf("%s in round %d", m.runRandomStep(), round))
	}
	t.Logf("compared %d routes in %d rounds", routeCount, *roundCount)
}

func TestRandomRoutesMatchModel(t *testing.T) {
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeedCount; seed++ {
		t.Run(fmt.Sprint("Seed", seed), func(t *testing.T) { runModel(t, seed) })
	}
}
