package processor

import (
	"context"
	"slices"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/processor/isis"
	wire "nsfr/internal/wire/isis"
)

// queryISIS calls query while the instance does not change.
func (p *processor) queryISIS(query func(*active, *isis.Instance)) error {
	a, err := p.getActive()
	if err != nil {
		return err
	}
	a.igp.mutex.Lock()
	defer a.igp.mutex.Unlock()
	if a.igp.instance == nil {
		return api.Errorf(api.ErrNotFound, "IS-IS is not configured")
	}
	query(a, a.igp.instance)
	return nil
}

func (p *processor) GetISISDatabase(context.Context) (database api.ISISDatabase, err error) {
	var lsps []wire.LSP
	err = p.queryISIS(func(a *active, instance *isis.Instance) {
		counters := instance.GetCounters()
		lsps = instance.GetDatabase(time.Now())
		database = api.ISISDatabase{
			SystemID: a.igp.config.SystemID.String(), OverloadReason: instance.GetOverloadReason(), LSPs: make([]api.LSP, len(lsps)),
			ReceivedCount: counters.ReceivedLSPs, SentCount: counters.SentLSPs, RetransmittedCount: counters.RetransmittedLSPs,
			OriginatedCount: counters.OriginatedLSPs, SupersededCount: counters.SupersededLSPs, DropCounts: counters.Drops.MapByCause(),
			UpCircuitCount: new(instance.CountUpCircuits()),
		}
	})
	hostnames := map[wire.SystemID]string{}
	for _, lsp := range lsps {
		if lsp.Hostname != "" {
			hostnames[lsp.ID.GetSystemID()] = lsp.Hostname
		}
	}
	for index, lsp := range lsps {
		described := api.LSP{
			ID: lsp.ID.String(), Hostname: hostnames[lsp.ID.GetSystemID()], Sequence: lsp.Sequence, Checksum: lsp.Checksum,
			LifetimeSeconds: int(lsp.Lifetime), Overload: lsp.Overload, Neighbors: []api.LSPNeighbor{}, Prefixes: []api.LSPPrefix{},
		}
		for _, neighbor := range lsp.Neighbors {
			described.Neighbors = append(described.Neighbors, api.LSPNeighbor{
				ID: neighbor.ID.String(), Hostname: hostnames[neighbor.ID.GetSystemID()], Metric: neighbor.Metric,
			})
		}
		for _, prefix := range lsp.Prefixes {
			described.Prefixes = append(described.Prefixes, api.LSPPrefix(prefix))
		}
		database.LSPs[index] = described
	}
	return database, err
}

func (p *processor) ListISISRoutes(context.Context) ([]api.ISISRoute, error) {
	var current *active
	if err := p.queryISIS(func(a *active, _ *isis.Instance) { current = a }); err != nil {
		return nil, err
	}
	routes, portNames := []api.ISISRoute{}, current.programmer.GetDirectory().Ports
	for _, hop := range current.programmer.ListNextHops() {
		if !hop.IsWithdrawn {
			routes = append(routes, api.DescribeNextHop(hop, portNames))
		}
	}
	slices.SortFunc(routes, func(a, b api.ISISRoute) int { return a.Prefix.Compare(b.Prefix) })
	return routes, nil
}
