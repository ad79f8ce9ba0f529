package rib

import "context"

// EnforceLimits evicts the neighbors that exceed a limit of attribute bytes or a shared
// limit. Call it after Promote, because a standby enforces none of them.
func (r *RIB) EnforceLimits(ctx context.Context) {
	for neighbor := range r.topology.Load().iterateNeighbors {
		r.importer.waitForLimitCheck(neighbor, ctx.Done())
	}
}
