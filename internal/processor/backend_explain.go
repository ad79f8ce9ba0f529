package processor

import (
	"context"
	"iter"
	"net/netip"
	"reflect"

	"nsfr/internal/api"
	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func (p *processor) ExplainExport(_ context.Context, prefix netip.Prefix, address netip.Addr) (api.Route, error) {
	active, err := p.getActive()
	if err != nil {
		return api.Route{}, err
	}
	receiver, err := active.findReceiver(address)
	if err != nil {
		return api.Route{}, err
	}
	found := rib.Route{Prefix: route.PrefixFrom(prefix)}
	found.Paths = []rib.Path{receiver.ExplainExport(found.Prefix)}
	result := new(routeFormatter).format(found)
	result.Paths[0].Rejected = found.Paths[0].Reason != ""
	p.addOriginStates(result)
	return *result, nil
}

func describeTerms(matched []policy.MatchedTerm) (terms []api.PolicyTerm) {
	for _, term := range matched {
		terms = append(terms, api.PolicyTerm{
			Policy: term.Policy, Index: term.Index, Name: term.Name, Set: term.Set.Format(), Action: string(term.Action),
		})
	}
	return terms
}

// addOriginStates does nothing while no cache is configured.
func (p *processor) addOriginStates(described *api.Route) {
	current, records, prefix := p.compiled.Load(), p.rpki.GetTable(), route.PrefixFrom(described.Prefix)
	for index := range described.Paths {
		path := &described.Paths[index]
		if len(current.RPKI.Caches) == 0 || len(path.WireAttributes) == 0 {
			continue
		}
		originAS := bgp.GetOriginAS(bgp.FindASPath(path.WireAttributes), current.AS)
		state := records.Validate(prefix, originAS)
		path.RPKI = state.String()
		if state == config.OriginInvalid {
			path.RPKIReason = records.ExplainInvalid(prefix, originAS)
		}
	}
}

// newSearchWalk completes search with conditions.
func (a *active) newSearchWalk(conditions api.RouteSearch, search rib.Search) (func(route.Family) iter.Seq[rib.Route], error) {
	match, within, err := conditions.Parse()
	if err != nil {
		return nil, err
	}
	if !reflect.ValueOf(match).IsZero() {
		search.Match, err = policy.CompileMatch(match)
		if err != nil {
			return nil, api.Errorf(api.ErrInvalid, "%v", err)
		}
	}
	return func(family route.Family) iter.Seq[rib.Route] {
		search.Within = route.Prefix{Family: family}
		if within.IsValid() {
			search.Within = route.PrefixFrom(within)
		}
		if search.Within.Family != family {
			return func(func(rib.Route) bool) {}
		}
		return a.rib.WalkMatches(search)
	}, nil
}
