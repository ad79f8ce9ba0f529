package rib

import (
	"slices"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/wire/route"
)

const testCommunity = localAS<<16 | 1

// testPolicy pairs a compiled policy with its equivalent for the model.
type testPolicy struct {
	compiled *policy.Policy
	apply    func(prefix route.Prefix, path *testPath, prependAS uint32) bool
}

// listedPrefixes is the content of the prefix list "listed".
var listedPrefixes = func() (prefixes []route.Prefix) {
	for index := 0; index < 300; index += 3 {
		prefixes = append(prefixes, makePrefix(route.IPv4, index), makePrefix(route.IPv6, index))
	}
	return prefixes
}()

func compilePolicy(terms ...config.Term) *policy.Policy {
	var list config.PrefixList
	for _, prefix := range listedPrefixes {
		list = append(list, config.PrefixRange{Prefix: prefix.NetIP(), MinLength: prefix.Length, MaxLength: prefix.Length})
	}
	library, err := policy.Compile(&config.Router{
		PrefixLists: map[string]config.PrefixList{"listed": list},
		Policies:    map[string]config.Policy{"test": append(terms, config.Term{Action: config.Accept})},
	}, nil)
	if err != nil {
		panic(err)
	}
	return library.GetPolicy("test")
}

var (
	matchListed    = config.Match{PrefixList: "listed"}
	matchCommunity = config.Match{Communities: []config.Community{testCommunity}}
	acceptAll      = &testPolicy{policy.AcceptAll, func(route.Prefix, *testPath, uint32) bool { return true }}
)

var testPolicies = []*testPolicy{
	acceptAll, acceptAll, acceptAll,
	{policy.RejectAll, func(route.Prefix, *testPath, uint32) bool { return false }},
	{
		compilePolicy(config.Term{Match: matchListed, Action: config.Reject}, config.Term{Match: matchCommunity, Set: config.Set{Prepend: 1}}),
		func(prefix route.Prefix, path *testPath, prependAS uint32) bool {
			if slices.Contains(path.communities, testCommunity) {
				path.asPath = append([]uint32{prependAS}, path.asPath...)
			}
			return !slices.Contains(listedPrefixes, prefix)
		},
	},
	{
		compilePolicy(
			config.Term{Match: matchListed, Set: config.Set{MED: new(uint32(2))}},
			config.Term{Match: matchCommunity, Set: config.Set{LocalPreference: new(uint32(200))}},
		),
		func(prefix route.Prefix, path *testPath, _ uint32) bool {
			if slices.Contains(listedPrefixes, prefix) {
				path.med = 2
			}
			if slices.Contains(path.communities, testCommunity) {
				path.localPreference = 200
			}
			return true
		},
	},
}
