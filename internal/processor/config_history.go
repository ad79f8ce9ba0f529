package processor

import (
	"net/netip"
	"slices"

	"nsfr/internal/processor/policy"
)

// maxEarlierPolicyCount bounds the export policies of one neighbor that a recovery keeps in memory.
const maxEarlierPolicyCount = 16

// configHistory describes the consecutive revisions from the directory's selected one up to latest.
type configHistory struct {
	latest *compiledConfig
	// exportPolicies holds the distinct export policies of each neighbor whose export rules differ in nothing else.
	exportPolicies map[netip.Addr][]*policy.Policy
}

// appendRevision needs the revision after h.latest, unless that is nil.
func (h *configHistory) appendRevision(next compiledConfig) {
	next.inheritImportRevision(h.latest)
	exportPolicies := map[netip.Addr][]*policy.Policy{}
	for index := range next.Neighbors {
		configured := &next.Neighbors[index]
		policies, added := h.exportPolicies[configured.Address], next.policies.GetExportPolicy(configured)
		if h.latest != nil && (policies == nil || !next.hasSameExportSettings(configured, h.latest, h.latest.FindNeighbor(configured.Address))) {
			continue
		}
		// The latest policy is the last.
		policies = append(slices.DeleteFunc(policies, func(p *policy.Policy) bool { return p.GetFingerprint() == added.GetFingerprint() }), added)
		if len(policies) <= maxEarlierPolicyCount {
			exportPolicies[configured.Address] = policies
		}
	}
	h.latest, h.exportPolicies = &next, exportPolicies
}

// getEarlierPolicies returns exportPolicies without those of h.latest.
func (h *configHistory) getEarlierPolicies() map[netip.Addr][]*policy.Policy {
	earlier := map[netip.Addr][]*policy.Policy{}
	for address, policies := range h.exportPolicies {
		earlier[address] = policies[:len(policies)-1]
	}
	return earlier
}

// relaxDeferral compiles the stored revisions that a deferring takeover has had to assume the worst of.
// It runs beside the recovery, because large configs take seconds.
func (p *processor) relaxDeferral(a *active) {
	selectedRevision, current := a.programmer.GetDirectory().SelectedRevision, p.compiled.Load()
	if selectedRevision == 0 || selectedRevision > current.revision || current.selectsLike(selectedRevision) ||
		len(current.findUnchangedReceivers(selectedRevision)) == len(current.Neighbors) {
		return
	}
	var history configHistory
	for revision := selectedRevision; a.takeover.isInProgress() && len(a.takeover.getStatus().Pending) > 0; revision++ {
		stored, err := p.node.GetRevision(a.ctx, revision)
		var compiled compiledConfig
		if err == nil {
			compiled, err = p.compileConfig(stored)
		}
		if err != nil {
			a.logger.Warn("cannot read an earlier config, its routes await the full selection", "revision", revision, "error", err)
			return
		}
		if history.appendRevision(compiled); p.applyHistory(a, &history, selectedRevision) {
			return
		}
	}
}

// applyHistory reports false if history lacks a revision that has been applied.
func (p *processor) applyHistory(a *active, history *configHistory, selectedRevision uint64) bool {
	p.configMutex.Lock()
	defer p.configMutex.Unlock()
	current := *p.compiled.Load()
	if p.active.Load() != a || current.revision != history.latest.revision {
		return current.revision <= history.latest.revision
	}
	current.importRevision, current.sourceRevisions, current.receiverRevisions = history.latest.importRevision, history.latest.sourceRevisions, history.latest.receiverRevisions
	p.compiled.Store(&current)
	a.deferralConfig = &current
	if a.takeover.isInProgress() {
		a.deferReceivers(&current, selectedRevision)
		a.deferSources(&current, selectedRevision)
		a.rib.RelaxDeferral(history.getEarlierPolicies())
	}
	return true
}
