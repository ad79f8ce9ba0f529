package processor

import (
	"context"
	"net"
	"net/netip"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/processor/rpki"
	"nsfr/internal/wire/route"
)

// startRPKI loads the stored records, which the first RIB needs.
func (p *processor) startRPKI(ctx context.Context, stateDirectory string) {
	dial := func(ctx context.Context, cache netip.AddrPort) (net.Conn, error) {
		return tcp.Dial(ctx, new(net.Dialer), netip.AddrPort{}, cache)
	}
	p.rpki = rpki.NewService(rpki.Options{StateDirectory: stateDirectory, Logger: p.logger, Dial: dial})
	p.rpki.StartStorage(ctx)
}

// handleRPKIServices needs the node.
func (p *processor) handleRPKIServices() {
	serveStandby := func(connection net.Conn, _ fabric.Member) { p.rpki.ServeStandby(connection) }
	p.endpoint.Handle(rpki.ServiceRecords, p.node.CloseWithPeerProcess(serveStandby))
	p.endpoint.Handle(rpki.ServiceOffer, func(connection net.Conn, _ fabric.Member) { p.rpki.ServeOffer(connection) })
}

// followRPKI precedes the copy of the paths, whose classes depend on the records.
func (p *processor) followRPKI(ctx context.Context, epoch fabric.Epoch) {
	dial := func(ctx context.Context, service fabric.Service) (net.Conn, error) {
		return p.endpoint.Dial(ctx, epoch.Holder(), service)
	}
	waitForRecords := p.rpki.StartStandby(ctx, dial)
	if current := p.compiled.Load(); current != nil && len(current.RPKI.Caches) > 0 {
		waitForRecords()
	}
}

func (p *processor) GetRPKI(context.Context) (api.RPKIStatus, error) {
	if _, err := p.getActive(); err != nil {
		return api.RPKIStatus{}, err
	}
	status := p.rpki.GetStatus()
	result := api.RPKIStatus{IPv4RecordCount: status.RecordCounts[route.IPv4], IPv6RecordCount: status.RecordCounts[route.IPv6]}
	for _, cache := range status.Caches {
		result.Caches = append(result.Caches, api.RPKICache{
			Address: cache.Cache, State: cache.State, Since: cache.Since, RecordCount: cache.RecordCount,
			ProtocolVersion: cache.ProtocolVersion, SessionID: cache.SessionID, Serial: cache.Serial,
			UpdatedAt: cache.UpdateTime, ExpiresAt: cache.ExpiryTime,
			UpdateCount: cache.UpdateCount, ErrorCount: cache.ErrorCount, LastError: cache.LastError,
		})
	}
	return result, nil
}

func (p *processor) ListRPKIRecords(_ context.Context, prefix netip.Prefix) ([]api.RPKIRecord, error) {
	if _, err := p.getActive(); err != nil {
		return nil, err
	}
	records := []api.RPKIRecord{}
	p.rpki.FindRecords(route.PrefixFrom(prefix), func(record *rpki.Record, caches []netip.AddrPort) {
		records = append(records, api.RPKIRecord{
			Prefix: record.Prefix.NetIP(), MaxLength: int(record.Value.MaxLength), AS: record.Value.AS, Caches: caches,
		})
	})
	return records, nil
}
