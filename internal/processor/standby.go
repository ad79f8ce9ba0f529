package processor

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/platform/collector"
	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

// maxStandbyDelay bounds how long a new standby waits for the end of a takeover,
// with which its copy would compete. Without nonstop routing it protects no connection, and gets no paths during
// the table transfers anyway. It then waits up to maxSaturatedStandbyDelay while those occupy the cores.
const maxStandbyDelay, maxSaturatedStandbyDelay = time.Second, 3 * time.Second

// runStandby follows the active processor of epoch, and then uses the time of the election.
func (p *processor) runStandby(ctx context.Context, epoch fabric.Epoch) error {
	go p.endpoint.DialSpares(ctx, fabric.ServiceCardControl)
	p.followRPKI(ctx, epoch)
	p.standby.Follow(ctx, epoch)
	go collector.Postpone(garbagePercent) // It waits for a collection that is running.
	p.standby.PrepareTakeover()
	return nil
}

// serveStandby is the handler of fabric.ServiceReplication.
func (p *processor) serveStandby(connection net.Conn, _ fabric.Member) {
	err := replication.ServeRequest(connection, func(epoch fabric.Epoch, fatalNeighbor netip.Addr) (*replication.Sender, error) {
		a, err := p.waitForEpoch(epoch)
		if err != nil {
			return nil, err
		}
		a.holdDown(fatalNeighbor)
		if a.takeover.getStatus().Graceful { // After a cold start, a standby that precedes the handshakes needs no copy.
			a.delayStandby()
		}
		return a.replication, nil
	})
	if err != nil {
		p.logger.Debug("replication request failed", "error", err)
	}
}

func (a *active) delayStandby() {
	for timeout := maxStandbyDelay; timeout <= maxSaturatedStandbyDelay; timeout += observationInterval {
		select {
		case <-a.takeover.converged:
			return
		case <-time.After(time.Until(a.takeover.startTime.Add(timeout))):
		}
		if a.topology.Load().config.BGP.HasNonstopRouting() || !a.rib.IsImportSaturated() {
			return
		}
	}
}

func (p *processor) getProtection() redundancy.Protection {
	a := p.active.Load()
	if a == nil {
		current := p.compiled.Load()
		return redundancy.Protection{Enabled: current != nil && current.BGP.HasNonstopRouting()}
	}
	settings := a.topology.Load().config.BGP
	protection := redundancy.Protection{Enabled: settings.HasNonstopRouting(), SilenceTimeout: settings.SilenceTimeout}
	for address, reason := range a.replication.GetProtection().Reasons {
		if neighbor := a.getNeighbors()[address]; !protection.Enabled && neighbor != nil {
			if status := neighbor.peer.GetStatus(); status.State == session.StateEstablished {
				reason = cmp.Or(explainRestartLoss(status, neighbor.adopted.Up), reason)
			}
		}
		if reason != "" {
			protection.Unprotected = append(protection.Unprotected, redundancy.UnprotectedSession{Neighbor: address, Reason: reason})
		}
	}
	slices.SortFunc(protection.Unprotected, func(a, b redundancy.UnprotectedSession) int { return netip.Addr.Compare(a.Neighbor, b.Neighbor) })
	return protection
}

// explainRestartLoss returns why a neighbor would delete routes in a graceful restart of
// this router, or "". It has retained those of retainedFamilies in the previous one.
func explainRestartLoss(status session.Status, retainedFamilies route.FamilySet) string {
	if !status.Negotiated.GracefulRestart {
		return api.ReasonUnprotectable
	}
	for family, state := range status.Families {
		if retainedFamilies[family] && state.Up && !state.EndOfRIBSent && !status.Negotiated.GracefulNotification {
			return "it would delete the routes that are stale since the previous restart" // RFC 4724 section 4.2
		}
	}
	return ""
}

// pauseRouting keeps the standby from falling further behind the cards until resume is called.
func (p *processor) pauseRouting() (resume func()) {
	if a := p.active.Load(); a != nil {
		return a.programmer.PauseRoutes()
	}
	return func() {}
}
