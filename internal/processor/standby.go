package processor

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/platform/collector"
	"nsfr/internal/processor/replication"
)

// maxStandbyDelay bounds how long a new standby waits for the end of a takeover,
// with which its copy would compete.
const maxStandbyDelay = time.Second

// runStandby follows the active processor of epoch, and then uses the time of the election.
func (p *processor) runStandby(ctx context.Context, epoch fabric.Epoch) error {
	go p.endpoint.DialSpares(ctx, fabric.ServiceCardControl)
	p.standby.Follow(ctx, epoch)
	collector.Postpone(garbagePercent)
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
		select {
		case <-a.takeover.converged:
		case <-time.After(time.Until(a.takeover.startTime.Add(maxStandbyDelay))):
		}
		return a.replication, nil
	})
	if err != nil {
		p.logger.Debug("replication request failed", "error", err)
	}
}

func (p *processor) getProtection() redundancy.Protection {
	a := p.active.Load()
	if a == nil {
		current := p.compiled.Load()
		return redundancy.Protection{Enabled: current != nil && current.BGP.HasNonstopRouting()}
	}
	protection := redundancy.Protection{Enabled: a.topology.Load().config.BGP.HasNonstopRouting()}
	for address, reason := range a.replication.GetProtection().Reasons {
		if neighbor := a.getNeighbors()[address]; !protection.Enabled && neighbor != nil {
			if reason = ""; !neighbor.peer.GetStatus().Negotiated.GracefulRestart {
				reason = "neither nonstop routing nor graceful restart is in use"
			}
		}
		if reason != "" {
			protection.Unprotected = append(protection.Unprotected, redundancy.UnprotectedSession{Neighbor: address, Reason: reason})
		}
	}
	slices.SortFunc(protection.Unprotected, func(a, b redundancy.UnprotectedSession) int { return netip.Addr.Compare(a.Neighbor, b.Neighbor) })
	return protection
}
