package processor

import (
	"net/netip"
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

// inheritImportRevision sets the revisions since which c has had its import and export rules. previous may be nil.
func (c *compiledConfig) inheritImportRevision(previous *compiledConfig) {
	c.importRevision = c.revision
	c.sourceRevisions, c.receiverRevisions = map[netip.Addr]uint64{}, map[netip.Addr]uint64{}
	for _, neighbor := range c.Neighbors {
		c.sourceRevisions[neighbor.Address], c.receiverRevisions[neighbor.Address] = c.revision, c.revision
	}
	if previous == nil || c.revision-previous.revision > 1 ||
		c.AS != previous.AS || c.RouterID != previous.RouterID || c.BGP.ClusterID != previous.BGP.ClusterID {
		return
	}
	hasSameImport := c.BGP.AlwaysCompareMED == previous.BGP.AlwaysCompareMED
	for index := range c.Neighbors {
		after := &c.Neighbors[index]
		before := previous.FindNeighbor(after.Address)
		if before != nil && c.hasSameExportRules(after, previous, before) {
			c.receiverRevisions[after.Address] = previous.receiverRevisions[after.Address]
		}
		switch {
		case before == nil:
		case c.hasSameImportRules(after, previous, before):
			c.sourceRevisions[after.Address] = previous.sourceRevisions[after.Address]
		default:
			hasSameImport = false
		}
	}
	if hasSameImport {
		c.importRevision = previous.importRevision
	}
}

// hasSameImportRules compares a neighbor of c, after, with the same one of previous, before.
func (c *compiledConfig) hasSameImportRules(after *config.Neighbor, previous *compiledConfig, before *config.Neighbor) bool {
	return after.AS == before.AS && after.Port == before.Port && *after.EnforceFirstAS == *before.EnforceFirstAS &&
		*after.EnforceLinkNextHop == *before.EnforceLinkNextHop &&
		c.policies.GetImportPolicy(after).GetFingerprint() == previous.policies.GetImportPolicy(before).GetFingerprint()
}

// hasSameExportRules is like hasSameImportRules. A session that previous did not allow counts as a change.
func (c *compiledConfig) hasSameExportRules(after *config.Neighbor, previous *compiledConfig, before *config.Neighbor) bool {
	return c.hasSameExportSettings(after, previous, before) &&
		c.policies.GetExportPolicy(after).GetFingerprint() == previous.policies.GetExportPolicy(before).GetFingerprint()
}

// hasSameExportSettings is hasSameExportRules without the policy.
func (c *compiledConfig) hasSameExportSettings(after *config.Neighbor, previous *compiledConfig, before *config.Neighbor) bool {
	return after.AS == before.AS && *after.RouteReflectorClient == *before.RouteReflectorClient && *after.NextHopSelf == *before.NextHopSelf &&
		!changesSession(previous.Router, c.Router, after.Address)
}

// selectsLike reports whether c would have chosen each source that revision has chosen, and that c still
// has. The advertisement of such a source follows wholly from c, whatever else has changed.
func (c *compiledConfig) selectsLike(revision uint64) bool {
	return c.importRevision <= revision && revision <= c.revision
}

// exportsLike reports whether revision and all later ones have the export rules that c has for receiver.
func (c *compiledConfig) exportsLike(revision uint64, receiver netip.Addr) bool {
	return c.receiverRevisions[receiver] <= revision && revision <= c.revision
}

// findUnchangedReceivers returns the neighbors for which exportsLike is true.
func (c *compiledConfig) findUnchangedReceivers(revision uint64) map[netip.Addr]bool {
	receivers := map[netip.Addr]bool{}
	for _, neighbor := range c.Neighbors {
		if c.exportsLike(revision, neighbor.Address) {
			receivers[neighbor.Address] = true
		}
	}
	return receivers
}

// importsLike is exportsLike for the import rules of source. If one of those revisions has chosen
// a path of source, its advertisement to a receiver with exportsLike follows wholly from that one.
func (c *compiledConfig) importsLike(revision uint64, source netip.Addr) bool {
	return c.sourceRevisions[source] <= revision && revision <= c.revision
}

// deferAdvertisement keeps the sources that a config from selectedRevision on has chosen from the rules
// of current, if the two may mix. It has no effect after the recovery's full selection.
func (t *takeover) deferAdvertisement(current *compiledConfig, selectedRevision uint64) {
	a := t.active
	defer func() { a.deferralConfig = current }()
	if current.selectsLike(selectedRevision) {
		return
	}
	t.defersAdvertisement.Store(true)
	if len(current.findUnchangedReceivers(selectedRevision)) < len(current.Neighbors) && !t.hasEnded() {
		a.deferReceivers(current, selectedRevision)
	}
	a.deferSources(current, selectedRevision)
}

// deferReceivers needs configMutex.
func (a *active) deferReceivers(current *compiledConfig, selectedRevision uint64) {
	var previouslyUnchanged map[netip.Addr]bool // At a takeover, the predecessor may have been further than the tables.
	if a.deferralConfig != nil {
		previouslyUnchanged = a.deferralConfig.findUnchangedReceivers(selectedRevision)
	}
	a.rib.DeferReceivers(current.findUnchangedReceivers(selectedRevision), previouslyUnchanged)
}

func (a *active) deferSources(current *compiledConfig, selectedRevision uint64) {
	a.rib.DeferAdvertisement(func(source netip.Addr) bool { return !current.importsLike(selectedRevision, source) })
}
