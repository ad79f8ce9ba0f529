package processor

import "nsfr/internal/platform/scheduling"

// recoveryNice is the nice value of a standby, and of an active processor until the
// router could take another failure. It ranks below the cards, and above the steady
// routing of a shared machine, which coalesces while it waits (journal/recovery-priority.md).
const recoveryNice = 11

// lowerPriorityAfterRecovery returns when the epoch ends. The priority rises again for
// each copy to a standby, which would otherwise outrank routing. Without a privilege
// it cannot, not even for a later epoch of this process.
func (p *processor) lowerPriorityAfterRecovery(a *active) {
	select {
	case <-a.takeover.converged:
	case <-a.ctx.Done():
		return
	}
	awaitsCopy := a.topology.Load().config.BGP.HasNonstopRouting()
	for ; !awaitsCopy || a.replication.WaitForCopyState(true) == nil; awaitsCopy = true {
		restore, err := scheduling.LowerProcessPriorityTemporarily(scheduling.BulkNice, p.heartbeatThreadIDs...)
		if err != nil {
			a.logger.Warn("cannot lower the scheduling priority", "error", err)
		}
		_ = a.replication.WaitForCopyState(false) // The loop's condition fails too.
		restore()
	}
}
