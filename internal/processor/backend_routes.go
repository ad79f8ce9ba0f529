package processor

import (
	"context"
	"iter"
	"net/netip"
	"slices"

	"nsfr/internal/api"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/rib/decision"
	"nsfr/internal/wire/route"
)

func (p *processor) LookupRoute(_ context.Context, prefix netip.Prefix) (api.Route, error) {
	active, err := p.getActive()
	if err != nil {
		return api.Route{}, err
	}
	found, isFound := active.rib.LookupExact(route.PrefixFrom(prefix))
	if !isFound {
		return api.Route{}, api.Errorf(api.ErrNotFound, "no route for %s", prefix)
	}
	result := new(routeFormatter).format(found)
	if paths := result.Paths; len(paths) > 0 && paths[0].Best && paths[0].Reason == "" {
		paths[0].Reason = explainBestPath(paths[1:])
	}
	p.addOriginStates(result)
	return *result, nil
}

// decisionSteps pairs the reason for losing at each step with that for winning.
var decisionSteps = []struct{ lost, won string }{
	{rib.ReasonRecovery, rib.ReasonRecovery},
	{rib.ReasonLocalRoute, rib.ReasonLocalRoute},
	{decision.ReasonLocalPreference, "highest local preference"},
	{decision.ReasonPathLength, "shortest AS path"},
	{decision.ReasonOrigin, "lowest origin"},
	{decision.ReasonMED, "the remaining paths lost on MED"},
	{decision.ReasonInternal, decision.ReasonInternal},
	{decision.ReasonCost, "lowest IGP cost"},
	{decision.ReasonRouterID, "lowest router ID"},
	{decision.ReasonClusterList, "shortest cluster list"},
	{decision.ReasonNeighborAddress, "lowest neighbor address"},
	{decision.ReasonExpiry, "copy that is not about to expire"},
}

// explainBestPath names the last step at which one of the other paths lost.
func explainBestPath(others []api.Path) string {
	for _, step := range slices.Backward(decisionSteps) {
		if slices.ContainsFunc(others, func(path api.Path) bool { return path.Reason == step.lost }) {
			return step.won
		}
	}
	return "only eligible path"
}

func (p *processor) WalkRoutes(_ context.Context, filter api.RouteFilter, visit func(*api.Route) error) error {
	active, err := p.getActive()
	if err != nil {
		return err
	}
	hasSessionChanged := func() bool { return false }
	if receiver, err := active.findNeighbor(filter.AdvertisedTo); err == nil {
		hasSessionChanged = receiver.routes.WatchExport()
	}
	walk, err := active.chooseWalk(filter)
	if err != nil {
		return err
	}
	formatter := routeFormatter{filter: filter}
	for _, family := range route.Families {
		if filter.Family != nil && *filter.Family != family {
			continue
		}
		for found := range walk(family) {
			if result := formatter.format(found); len(result.Paths) > 0 {
				if filter.RouteSearch != (api.RouteSearch{}) {
					p.addOriginStates(result)
				}
				if err := visit(result); err != nil {
					return err
				}
			}
		}
	}
	if active.ctx.Err() != nil {
		return api.Errorf(api.ErrNotActive, "epoch %s ended during the dump", active.epoch)
	}
	if hasSessionChanged() {
		return api.Errorf(api.ErrRefused, "the session with %s ended or began during the dump", filter.AdvertisedTo)
	}
	return nil
}

// chooseWalk returns the cheapest walk that yields every path that passes filter.
func (a *active) chooseWalk(filter api.RouteFilter) (func(route.Family) iter.Seq[rib.Route], error) {
	source := route.NoSource
	if filter.Neighbor.IsValid() {
		sender, err := a.findNeighbor(filter.Neighbor)
		if err != nil {
			return nil, err
		}
		source = sender.source
	}
	var receiver *rib.Neighbor
	if filter.AdvertisedTo.IsValid() {
		var err error
		if receiver, err = a.findReceiver(filter.AdvertisedTo); err != nil {
			return nil, err
		}
	}
	if filter.RouteSearch != (api.RouteSearch{}) {
		return a.newSearchWalk(filter.RouteSearch, rib.Search{Receiver: receiver, Source: source, BestOnly: filter.BestOnly})
	}
	if receiver != nil {
		return receiver.WalkAdvertised, nil
	}
	if filter.BestOnly || source != route.NoSource {
		return func(family route.Family) iter.Seq[rib.Route] { return a.rib.WalkSource(family, source) }, nil
	}
	return a.rib.Walk, nil
}

// findReceiver returns a neighbor whose advertised routes are known.
func (a *active) findReceiver(address netip.Addr) (*rib.Neighbor, error) {
	receiver, err := a.findNeighbor(address)
	if err != nil {
		return nil, err
	}
	if receiver.routes.HasUnknownAdvertisements() {
		return nil, api.Errorf(api.ErrRefused,
			"the routes that the previous processor sent to %s are unknown until they are resent and the policies are evaluated", address)
	}
	return receiver.routes, nil
}

// routeFormatter converts RIB routes to API routes.
type routeFormatter struct {
	filter api.RouteFilter
	result api.Route
}

func formatPort(port route.PortID, names rib.Names) string {
	if port == route.DiscardPort {
		return api.PortDiscard
	}
	if port.IsRecursive() {
		return api.RecursivePortPrefix + names.PortName
	}
	return names.PortName
}

// format returns the paths that pass the filter. The next call overwrites the result.
func (f *routeFormatter) format(found rib.Route) *api.Route {
	f.result = api.Route{Prefix: found.Prefix.NetIP(), Paths: f.result.Paths[:0]}
	// A resent entry stays unresolved while its advertisement is deferred.
	if found.Unresolved && (len(found.Paths) == 0 || !found.Paths[0].Best) {
		f.addPath(api.Path{
			Neighbor: found.EntryNames.Neighbor.Address, Port: formatPort(found.Entry.Port, found.EntryNames), Best: true, Stale: true,
			Reason: "installed before the switchover and not yet resent",
		})
	}
	for _, path := range found.Paths {
		f.addPath(api.Path{
			Neighbor:       path.Neighbor.Address,
			NeighborAS:     path.Neighbor.AS,
			NextHop:        path.NextHop,
			Port:           formatPort(path.Port, path.Names),
			Best:           path.Best,
			Backup:         path.Backup,
			Multipath:      path.Multipath,
			Stale:          path.Stale,
			Rejected:       path.IsRejected(),
			Reason:         path.Reason,
			Terms:          describeTerms(path.Terms),
			WireAttributes: path.Attributes,
		})
	}
	return &f.result
}

func (f *routeFormatter) addPath(path api.Path) {
	if (path.Best || !f.filter.BestOnly) && (path.Neighbor == f.filter.Neighbor || !f.filter.Neighbor.IsValid()) {
		f.result.Paths = append(f.result.Paths, path)
	}
}
