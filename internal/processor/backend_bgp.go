package processor

import (
	"context"
	"net/netip"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

func (p *processor) getActive() (*active, error) {
	if active := p.active.Load(); active != nil && active.ctx.Err() == nil {
		return active, nil
	}
	return nil, api.ErrNotActive
}

func (p *processor) GetBGPSummary(context.Context) (api.BGPSummary, error) {
	active, err := p.getActive()
	if err != nil {
		return api.BGPSummary{}, err
	}
	current := active.topology.Load()
	summary := api.BGPSummary{Name: current.config.Name, AS: current.config.AS, RouterID: current.config.RouterID}
	summary.Drains = active.describeDrains(current.layout)
	summary.HasPendingChanges = active.rib.HasPendingChanges()
	for _, family := range route.Families {
		summary.Tables = append(summary.Tables, api.Table{Family: family, PrefixCount: active.rib.GetCounters(family).Installed})
	}
	for _, local := range current.config.Routes {
		summary.Tables[route.FamilyOf(local.Prefix.Addr())].PathCount++
	}
	reasons := active.replication.GetProtection().Reasons
	// The replication stream of a paused standby stays open.
	canContinue := current.config.BGP.HasNonstopRouting() && p.view.Load().Reachable.Contains(fabric.ProcessorMember(1-p.slot))
	for _, configured := range current.config.Neighbors {
		neighbor := current.neighbors[configured.Address].describe(configured)
		reason, isEstablished := reasons[configured.Address]
		neighbor.Protected = isEstablished && reason == "" && canContinue
		neighbor.PortDisabled = current.ports[configured.Port].Disabled || configured.Disabled
		if configured.Disabled {
			neighbor.StateReason = api.ReasonDisabled
		}
		summary.Neighbors = append(summary.Neighbors, neighbor)
		for _, family := range neighbor.Families {
			summary.Tables[family.Family].PathCount += family.ReceivedCount
		}
	}
	return summary, nil
}

func (n *neighbor) describe(configured config.Neighbor) api.Neighbor {
	status, counters := n.peer.GetStatus(), n.routes.GetCounters()
	card, _ := n.getCard()
	neighbor := api.Neighbor{
		Address:               n.address,
		AS:                    configured.AS,
		Description:           configured.Description,
		Port:                  configured.Port,
		Card:                  card.Slot(),
		RouterID:              status.Negotiated.Open.RouterID,
		State:                 string(status.State),
		StateReason:           n.getLinkReason(),
		Since:                 status.Since,
		LocalAS:               configured.LocalAS,
		Role:                  configured.Role,
		NeighborRole:          status.Negotiated.Open.Role,
		ImportPolicy:          configured.Import.String(),
		ExportPolicy:          configured.Export.String(),
		MaximumPrefixes:       configured.MaximumPrefixes.GetHighest(configured.Families...),
		MaximumAttributeBytes: configured.MaximumAttributeBytes,
		HoldTimeSeconds:       int(status.Negotiated.HoldTime.Seconds()),
		Capabilities:          status.Negotiated.ListCapabilities(),
		FlapCount:             status.FlapCount,
		RestartCount:          status.RestartCount,
		LastError:             status.LastError,
		RestartRefusal:        status.RestartRefusal,
		MalformedUpdateCount:  counters.MalformedUpdates,
		AttributeBytes:        counters.AttributeBytes,
		LastMalformedCause:    counters.LastMalformedCause,
		Received:              api.MessageCounts(status.Received),
		Sent:                  api.MessageCounts(status.Sent),
	}
	for _, family := range configured.Families {
		state, routes := status.Families[family], counters.Families[family]
		neighbor.Families = append(neighbor.Families, api.NeighborFamily{
			Family:           family,
			MaximumPrefixes:  configured.MaximumPrefixes.Get(family),
			NearPrefixLimit:  configured.MaximumPrefixes.IsNear(family, routes.Received-routes.Stale),
			ReceivedCount:    routes.Received,
			AcceptedCount:    max(routes.Accepted-n.routes.CountUnreachablePaths(family), 0),
			AdvertisedCount:  routes.Advertised,
			StaleCount:       routes.Stale + routes.Unresolved,
			StaleDeadline:    n.getNextDeadline(family),
			EndOfRIBReceived: state.EndOfRIBReceived,
			EndOfRIBSent:     state.EndOfRIBSent,
			NotNegotiated:    neighbor.State == api.StateEstablished && !status.Negotiated.Families[family],
		})
	}
	return neighbor
}

func (n *neighbor) getNextDeadline(family route.Family) time.Time {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.replicated.Families[family].GetNextDeadline()
}

func (p *processor) ClearNeighbor(_ context.Context, address netip.Addr, mode api.ClearMode) error {
	active, err := p.getActive()
	if err != nil {
		return err
	}
	neighbor, err := active.findNeighbor(address)
	if err != nil {
		return err
	}
	switch status := neighbor.peer.GetStatus(); {
	case mode != api.ClearHard && string(status.State) != api.StateEstablished:
		return api.Errorf(api.ErrRefused, "a %s clear needs an Established session, but this one is %s", mode, status.State)
	case mode == api.ClearGraceful:
		if err := status.CheckGracefulClear(); err != nil {
			return api.Errorf(api.ErrRefused, "%v", err)
		}
	}
	neighbor.peer.Clear(session.ClearMode(mode))
	return nil
}
