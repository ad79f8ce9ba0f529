package processor

import (
	"net/netip"
	"slices"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
)

// maxEarlierPolicyCount bounds the export policies of one neighbor that a recovery keeps in memory.
const maxEarlierPolicyCount = 16

// exportHistory describes the consecutive revisions from fib.Directory.SelectedRevision up to latest. It is immutable.
type exportHistory struct {
	latest compiledConfig
	// changesSelection is set if they may choose different sources.
	changesSelection bool
	// hasSameImport holds the neighbors that have the same import rules in all of them.
	hasSameImport map[netip.Addr]bool
	// policies holds the distinct export policies of each neighbor whose session all of them allow.
	policies map[netip.Addr][]*policy.Policy
}

// appendRevision returns the history that ends with next, and nil if that would lack a revision.
// h may be nil. selectedRevision starts a new history.
func (h *exportHistory) appendRevision(next compiledConfig, selectedRevision uint64) *exportHistory {
	isFirst := next.revision == selectedRevision
	if !isFirst && (h == nil || next.revision-h.latest.revision > 1) {
		return nil
	}
	result := &exportHistory{latest: next, hasSameImport: map[netip.Addr]bool{}, policies: map[netip.Addr][]*policy.Policy{}}
	result.changesSelection = !isFirst && (h.changesSelection || !next.hasSameSelection(&h.latest))
	for index := range next.Neighbors {
		address, added := next.Neighbors[index].Address, next.policies.GetExportPolicy(&next.Neighbors[index])
		result.hasSameImport[address] = isFirst ||
			h.hasSameImport[address] && next.hasSameImportRules(&next.Neighbors[index], &h.latest, h.latest.FindNeighbor(address))
		var policies []*policy.Policy
		if !isFirst {
			policies = h.policies[address]
			if policies == nil || changesSession(h.latest.Router, next.Router, address) {
				continue
			}
		}
		if !slices.ContainsFunc(policies, func(p *policy.Policy) bool { return p.GetFingerprint() == added.GetFingerprint() }) {
			policies = append(slices.Clip(policies), added)
		}
		if len(policies) <= maxEarlierPolicyCount {
			result.policies[address] = policies
		}
	}
	return result
}

// changesSession reports whether next resets or enables the session of a neighbor that both configs have.
func changesSession(previous, next *config.Router, address netip.Addr) bool {
	return config.GetResetReason(previous, next, address) != "" || config.GetResetReason(next, previous, address) != ""
}

// getPolicies returns the policies that a restricted route for neighbor must pass. A nil history lets none pass.
func (h *exportHistory) getPolicies(neighbor netip.Addr) []*policy.Policy {
	if h == nil || h.policies[neighbor] == nil {
		return []*policy.Policy{policy.RejectAll}
	}
	return h.policies[neighbor]
}

func (h *exportHistory) hasChangedImport(neighbor netip.Addr) bool {
	return h == nil || !h.hasSameImport[neighbor]
}

// restrictExport makes the routes of a recovery restricted if current may choose other sources than the installed ones.
// It precedes the first export under current. The caller holds configMutex.
func (a *active) restrictExport(current compiledConfig, selectedRevision uint64) {
	if a.takeover.hasEnded() {
		a.exportHistory = nil
		return
	}
	if a.exportHistory != nil && a.exportHistory.latest.revision == selectedRevision {
		a.exportHistory = a.exportHistory.appendRevision(a.exportHistory.latest, selectedRevision)
	}
	a.exportHistory = a.exportHistory.appendRevision(current, selectedRevision)
	if !current.selectsLike(selectedRevision) {
		a.takeover.defersAdvertisement.Store(true)
		a.applyHistory()
	}
}

func (a *active) applyHistory() {
	if a.exportHistory == nil || a.exportHistory.changesSelection {
		a.rib.RestrictExport(a.exportHistory.getPolicies, a.exportHistory.hasChangedImport)
	} else {
		a.rib.RestrictExport(nil, func(netip.Addr) bool { return false })
	}
}

// loadHistory compiles the stored revisions since the selected one, if the takeover has found a commit unfinished.
// It runs beside the recovery, because large configs take seconds.
func (p *processor) loadHistory(a *active) {
	selectedRevision := a.programmer.GetDirectory().SelectedRevision
	var history *exportHistory
	for revision := selectedRevision; selectedRevision != 0 && p.installHistory(a, history); revision++ {
		stored, err := p.node.GetRevision(a.ctx, revision)
		var compiled compiledConfig
		if err == nil {
			compiled, err = p.compileConfig(stored)
		}
		if err != nil {
			a.logger.Warn("cannot read an earlier config, the routes await the full selection", "revision", revision, "error", err)
			return
		}
		history = history.appendRevision(compiled, selectedRevision)
	}
}

// installHistory applies history, which may be nil, if it is complete. It reports whether the recovery needs a longer one.
func (p *processor) installHistory(a *active, history *exportHistory) (needsMore bool) {
	p.configMutex.Lock()
	defer p.configMutex.Unlock()
	if p.active.Load() != a || a.exportHistory != nil || !a.rib.IsRecovering() {
		return false
	}
	if history == nil || history.latest.revision < p.compiled.Load().revision {
		return true
	}
	a.exportHistory = history
	a.applyHistory()
	return false
}
