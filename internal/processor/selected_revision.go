package processor

import (
	"maps"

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

// hasSameBGPRules reports whether l imports, compares and exports BGP paths as previous does.
// The advertisement of a source that previous chose then follows wholly from previous.
func (l *layout) hasSameBGPRules(previous *layout) bool {
	if l.getRIBSettings() != previous.getRIBSettings() || !maps.Equal(l.sources, previous.sources) {
		return false
	}
	for address := range l.sources {
		before, after := previous.getRIBConfig(previous.config.FindNeighbor(address)), l.getRIBConfig(l.config.FindNeighbor(address))
		if !after.HasSameRules(&before) {
			return false
		}
	}
	return true
}

// deferAdvertisement keeps the sources that an earlier config chose from the export rules of
// the current one. It has no effect after the recovery's full selection.
func (t *takeover) deferAdvertisement() {
	t.defersAdvertisement.Store(true)
	t.active.rib.DeferAdvertisement()
}
