package processor

import "nsfr/internal/platform/scheduling"

// recoveryNice ranks a processor below the cards. Where routers share a machine, steady
// routing ranks lower still, since it coalesces while it waits (journal/recovery-priority.md).
const recoveryNice = 11

// lowerPriorityAfterRecovery returns when the epoch ends. The priority rises again for
// each copy to a standby, which would otherwise outrank routing. Without a privilege
// it cannot, not even for a later epoch of this process.
func (p *processor) lowerPriorityAfterRecovery(a *active) {
	if !scheduling.IsMachineShared() {
		return
	}
	select {
	case <-a.takeover.converged:
	case <-a.ctx.Done():
		return
	}
	awaitsCopy := a.topology.Load().config.BGP.HasNonstopRouting()
	for ; !awaitsCopy || a.replication.WaitForCopyState(true) == nil; awaitsCopy = true {
		restore, err := scheduling.LowerProcessPriorityTemporarily(scheduling.GetRankedNice(scheduling.BulkNice), p.heartbeatThreadIDs...)
		if err != nil {
			a.logger.Warn("cannot lower the scheduling priority", "error", err)
		}
		_ = a.replication.WaitForCopyState(false) // The loop's condition fails too.
		restore()
	}
}
