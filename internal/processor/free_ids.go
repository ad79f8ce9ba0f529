package processor

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
)

// checkFreeIDs refuses a commit of text if that, or its automatic rollback, would need an ID that FIB entries
// may still name. It waits up to removalTimeout for the IDs that earlier commits have removed.
func (p *processor) checkFreeIDs(ctx context.Context, text []byte) error {
	a, rollback := p.active.Load(), p.findRollbackConfig(ctx) // The candidate must stay in p.parsed.
	candidate, _ := p.ParseConfig("candidate", text)
	if a == nil || candidate == nil {
		return nil // The commit reports both.
	}
	configs := []*config.Router{candidate, p.compiled.Load().Router}
	if rollback != nil {
		configs = append(configs, rollback)
	}
	err := checkIDCounts(configs, fib.Directory{})
	if err != nil {
		return err
	}
	_ = wait.Retry(ctx, removalTimeout, func(context.Context) error {
		err = checkIDCounts(configs, a.programmer.GetDirectory())
		return err
	})
	return err
}

// findRollbackConfig returns nil unless a revision awaits its confirmation.
func (p *processor) findRollbackConfig(ctx context.Context) *config.Router {
	confirmation := p.node.GetStatus().Confirmation
	if confirmation == nil {
		return nil
	}
	stored, err := p.node.GetRevision(ctx, confirmation.Rollback.Revision)
	if err != nil {
		return nil
	}
	rollback, _ := p.ParseConfig("rollback", stored.Text) // It has been committed.
	return rollback
}

// checkIDCounts fails unless all ports and neighbors of configs and of directory can have distinct IDs.
func checkIDCounts(configs []*config.Router, directory fib.Directory) error {
	names, addresses := slices.Collect(maps.Values(directory.RemovedPorts)), slices.Collect(maps.Values(directory.RemovedSources))
	names = slices.AppendSeq(names, maps.Values(directory.Ports))
	for _, neighbor := range directory.Neighbors {
		addresses = append(addresses, neighbor.Address)
	}
	for _, router := range configs {
		for _, port := range router.Ports {
			names = append(names, port.Name)
		}
		for _, neighbor := range router.Neighbors {
			addresses = append(addresses, neighbor.Address)
		}
	}
	slices.Sort(names)
	slices.SortFunc(addresses, netip.Addr.Compare)
	return cmp.Or(
		checkIDCount("port", len(slices.Compact(names)), int(fib.MaxPort-route.FirstPort)+1),
		checkIDCount("neighbor", len(slices.Compact(addresses)), int(fib.MaxSource-route.FirstNeighborSource)+1),
	)
}

func checkIDCount(kind string, requiredCount, idCount int) error {
	if requiredCount <= idCount {
		return nil
	}
	return api.Errorf(api.ErrRefused, "the commit needs %d %s IDs and there are %d, because a removed %s keeps its ID until its routes "+
		"have been replaced: commit and confirm the removals first, and the additions after that", requiredCount, kind, idCount, kind)
}
