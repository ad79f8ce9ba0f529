package processor

import (
	"nsfr/internal/platform/wait"
)

// publishSelectedRevisions maintains fib.Directory.SelectedRevision until the epoch ends.
func (a *active) publishSelectedRevisions() {
	select {
	case <-a.takeover.converged:
	case <-a.ctx.Done():
		return
	}
	for isActive := true; isActive; isActive = a.waitForSignal(a.configApplied) {
		revision := a.topology.Load().config.revision
		if revision != a.programmer.GetDirectory().SelectedRevision && a.waitForEvaluation() == nil {
			a.confirmSelected(revision)
		}
	}
}

// confirmSelected does nothing once a later commit has begun, whose removed IDs must stay reserved.
func (a *active) confirmSelected(revision uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.tables.layout.config.revision == revision {
		a.programmer.ConfirmSelected(revision)
	}
}

// waitForEvaluation returns once the cards hold the result of every commit so far.
func (a *active) waitForEvaluation() error {
	for a.rib.IsEvaluatingCommit() {
		if err := wait.Sleep(a.ctx, observationInterval); err != nil {
			return err
		}
	}
	return a.rib.Sync(a.ctx)
}

// inheritImportRevision sets c.importRevision. previous may be nil.
func (c *compiledConfig) inheritImportRevision(previous *compiledConfig) {
	c.importRevision = c.revision
	if previous != nil && c.revision-previous.revision <= 1 && c.hasSameImportRules(previous) {
		c.importRevision = previous.importRevision
	}
}

// hasSameImportRules reports whether c imports and compares the paths of the neighbors that both have as previous does.
func (c *compiledConfig) hasSameImportRules(previous *compiledConfig) bool {
	if c.AS != previous.AS || c.RouterID != previous.RouterID || c.BGP.ClusterID != previous.BGP.ClusterID || c.BGP.AlwaysCompareMED != previous.BGP.AlwaysCompareMED {
		return false
	}
	for index := range c.Neighbors {
		after := &c.Neighbors[index]
		before := previous.FindNeighbor(after.Address)
		if before != nil && (after.AS != before.AS || after.Port != before.Port || *after.EnforceFirstAS != *before.EnforceFirstAS ||
			c.policies.GetImportPolicy(after).GetFingerprint() != previous.policies.GetImportPolicy(before).GetFingerprint()) {
			return false
		}
	}
	return true
}

// selectsLike reports whether c would have chosen each source that revision has chosen, and that c still
// has. The advertisement of such a source follows wholly from c, whatever else has changed.
func (c *compiledConfig) selectsLike(revision uint64) bool {
	return c.importRevision <= revision && revision <= c.revision
}

// deferAdvertisement keeps the sources that an earlier config chose from the export rules of
// the current one. It has no effect after the recovery's full selection.
func (t *takeover) deferAdvertisement() {
	t.defersAdvertisement.Store(true)
	t.active.rib.DeferAdvertisement()
}
