package processor

import (
	"slices"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/platform/wait"
)

// unusedIDPollInterval separates the calls of assignUnusedIDs.
const unusedIDPollInterval = time.Second

// publishSelectedRevisions maintains fib.Directory.SelectedRevision until the epoch ends.
func (p *processor) publishSelectedRevisions(a *active) {
	for isRecovering := true; isRecovering; {
		select {
		case <-a.takeover.converged:
			isRecovering = false
		case <-time.After(unusedIDPollInterval):
			p.assignUnusedIDs(a)
		case <-a.ctx.Done():
			return
		}
	}
	for isActive := true; isActive; isActive = a.waitForSignal(a.configApplied) {
		revision := a.topology.Load().config.revision
		if revision != a.programmer.GetDirectory().SelectedRevision && a.waitForEvaluation() == nil {
			a.confirmSelected(revision)
		}
		p.completeLayout(a)
	}
}

// assignUnusedIDs stands in for completeLayout during a recovery, which may last a whole grace period.
// Once the tables have evaluated a layout, a removed ID that no FIB entry names cannot return to the FIB.
func (p *processor) assignUnusedIDs(a *active) {
	evaluated := a.topology.Load()
	if !evaluated.isPartial || a.waitForEvaluation() != nil {
		return
	}
	p.configMutex.Lock()
	defer p.configMutex.Unlock()
	compiled := p.compiled.Load()
	if p.active.Load() != a || a.topology.Load() != evaluated || compiled.revision != evaluated.config.revision {
		return
	}
	if next := assignLayout(*compiled, a.programmer.GetPrunedDirectory(), evaluated.layout); next != evaluated.layout {
		a.changeLayout(*compiled, next)
	}
}

// completeLayout adds the ports and neighbors that have waited for the IDs which confirmSelected releases.
func (p *processor) completeLayout(a *active) {
	p.configMutex.Lock()
	defer p.configMutex.Unlock()
	compiled := p.compiled.Load()
	if p.active.Load() == a && a.topology.Load().isPartial && a.programmer.GetDirectory().SelectedRevision == compiled.revision {
		a.applyConfig(*compiled)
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

// inheritImportRevision sets the revision since which c has had its import rules. previous may be nil.
func (c *compiledConfig) inheritImportRevision(previous *compiledConfig) {
	c.importRevision = c.revision
	if previous != nil && c.revision-previous.revision <= 1 && c.hasSameSelection(previous) {
		c.importRevision = previous.importRevision
	}
}

// hasSameSelection reports whether c and previous rank the paths of their common neighbors alike.
func (c *compiledConfig) hasSameSelection(previous *compiledConfig) bool {
	if c.AS != previous.AS || c.RouterID != previous.RouterID || c.BGP.ClusterID != previous.BGP.ClusterID ||
		c.BGP.AlwaysCompareMED != previous.BGP.AlwaysCompareMED {
		return false
	}
	for index := range c.Neighbors {
		after := &c.Neighbors[index]
		if before := previous.FindNeighbor(after.Address); before != nil && !c.hasSameImportRules(after, previous, before) {
			return false
		}
	}
	return true
}

// hasSameImportRules compares a neighbor of c, after, with the same one of previous, before.
func (c *compiledConfig) hasSameImportRules(after *config.Neighbor, previous *compiledConfig, before *config.Neighbor) bool {
	importPolicy := c.policies.GetImportPolicy(after)
	if importPolicy.UsesRPKI() && !slices.Equal(c.RPKI.Caches, previous.RPKI.Caches) {
		return false
	}
	return after.AS == before.AS && after.Port == before.Port && *after.EnforceFirstAS == *before.EnforceFirstAS &&
		*after.EnforceLinkNextHop == *before.EnforceLinkNextHop && c.drainsImport(after) == previous.drainsImport(before) &&
		importPolicy.GetFingerprint() == previous.policies.GetImportPolicy(before).GetFingerprint()
}

// selectsLike reports whether c would have chosen each source that revision has chosen, and that c still
// has. The advertisement of such a source follows wholly from c, whatever else has changed.
func (c *compiledConfig) selectsLike(revision uint64) bool {
	return c.importRevision <= revision && revision <= c.revision
}
