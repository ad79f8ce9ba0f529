package consensus_test

import (
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
)

// chassisHistory is what has happened in a schedule, across all processes.
type chassisHistory struct {
	wonEpochs map[fabric.Epoch]bool
	// decided holds the highest epoch that was won and version that was committed.
	decided           consensus.Record
	committedIDs      map[uint64]consensus.SnapshotID // By revision.
	committedRequests map[string]uint64
	storedBy          map[consensus.SnapshotID]fabric.MemberSet
	refused           map[consensus.SnapshotID]bool
	// visibleRevision is the highest revision that was acknowledged or read.
	visibleRevision         uint64
	lastAcknowledgementTime time.Duration
}

func newChassisHistory() chassisHistory {
	return chassisHistory{
		wonEpochs: map[fabric.Epoch]bool{}, committedIDs: map[uint64]consensus.SnapshotID{}, committedRequests: map[string]uint64{},
		storedBy: map[consensus.SnapshotID]fabric.MemberSet{}, refused: map[consensus.SnapshotID]bool{},
	}
}

// observation is the state of a process at its previous check.
type observation struct {
	role      consensus.Role
	epoch     fabric.Epoch
	phase     consensus.Phase
	committed consensus.Version
}

// checkInvariants runs after every step of every process.
func (p *process) checkInvariants() {
	state, previous := p.machine.GetState(), p.observed
	p.observed = observation{role: state.Role, epoch: state.Epoch, phase: p.machine.GetProposal().Phase, committed: p.machine.GetCommitted()}
	if state.Role != consensus.RoleLearning {
		p.lostRecord = p.lostRecord && p.disk.record != state.Record
		p.lostSnapshots = p.lostSnapshots && (!state.HoldsConfig || p.observed.committed != state.Version || state.Version.Epoch.IsZero())
	}
	if state.HasIncumbent && state.Role != consensus.RoleActive && !p.wonEpochs[state.Epoch] {
		p.ReportViolation("%s follows epoch %s, which nobody won", p.member, state.Epoch)
	}
	if p.machine.MayRoute() {
		p.checkRouting(state.Epoch, p.observed.committed.Snapshot)
	}
	if p.observed == previous {
		return
	}
	if state.Epoch.Compare(previous.epoch) < 0 {
		p.ReportViolation("%s went back from epoch %s to %s", p.member, previous.epoch, state.Epoch)
	}
	if state.Role != previous.role {
		p.Trace("role "+state.Role.String(), p.member, state.Epoch, state.Cause)
		if state.Role == consensus.RoleActive {
			p.checkElection(state.Epoch)
		}
	}
	if p.observed.committed != previous.committed {
		p.checkCommit(p.observed.committed)
	}
	p.checkQuorumIntersection()
	if state.Role == consensus.RoleCandidate || p.observed.phase == consensus.PhasePublished {
		p.injectFaultsAtTransition()
	}
}

// checkRouting checks that the latest epoch runs a config no older than any that a client has seen.
func (p *process) checkRouting(epoch fabric.Epoch, id consensus.SnapshotID) {
	if epoch.Compare(p.decided.Epoch) >= 0 && id.Revision < p.visibleRevision {
		p.ReportViolation("epoch %s routes with revision %d, after revision %d was visible", epoch, id.Revision, p.visibleRevision)
	}
}

func (c *chassis) checkElection(epoch fabric.Epoch) {
	if c.wonEpochs[epoch] {
		c.ReportViolation("epoch %s was won twice", epoch)
	}
	c.wonEpochs[epoch] = true
	c.decided = c.decided.Merge(consensus.Record{Epoch: epoch})
}

func (p *process) checkCommit(version consensus.Version) {
	id, decided := version.Snapshot, p.decided.Version
	earlier, isKnown := p.committedIDs[id.Revision]
	switch order := version.Compare(decided); {
	case isKnown && earlier != id:
		p.ReportViolation("revision %d was committed with two contents", id.Revision)
	case p.refused[id]:
		p.ReportViolation("revision %d was refused and then committed", id.Revision)
	case order > 0 && id.Revision < decided.Snapshot.Revision, order < 0 && id.Revision > decided.Snapshot.Revision:
		p.ReportViolation("epoch %s committed revision %d, and epoch %s revision %d", version.Epoch, id.Revision, decided.Epoch, decided.Snapshot.Revision)
	}
	p.committedIDs[id.Revision] = id
	p.decided = p.decided.Merge(consensus.Record{Version: version})
	if snapshot, found := p.disk.snapshots[id]; found && snapshot.GetLatest().RequestID != "" {
		requestID := snapshot.GetLatest().RequestID
		if revision, found := p.committedRequests[requestID]; found && revision != id.Revision {
			p.ReportViolation("%q was committed as revisions %d and %d", requestID, revision, id.Revision)
		}
		p.committedRequests[requestID] = id.Revision
	}
}

// checkQuorumIntersection fails as soon as half of the processes may vote and are
// unaware of a decision, without waiting for the rare election that would undo it.
func (c *chassis) checkQuorumIntersection() {
	var lackingEpoch, lackingVersion int
	for _, slot := range c.slots {
		if slot.process == nil || slot.process.observed.role == consensus.RoleLearning {
			continue
		}
		state := slot.process.machine.GetState()
		if state.Epoch.Compare(c.decided.Epoch) < 0 {
			lackingEpoch++
		}
		if state.Version.Compare(c.decided.Version) < 0 {
			lackingVersion++
		}
	}
	if max(lackingEpoch, lackingVersion) > (len(c.slots)-1)/2 {
		c.ReportViolation("of %d processes, %d voters lack epoch %s and %d lack the committed version", len(c.slots), lackingEpoch, c.decided.Epoch, lackingVersion)
	}
}

func (c *chassis) checkRead(version consensus.Version, read *operation) {
	revision := version.Snapshot.Revision
	if revision < read.minimumRevision || version.Epoch.Compare(read.minimumEpoch) < 0 {
		c.ReportViolation("epoch %s answered a read with revision %d, after epoch %s and revision %d", version.Epoch, revision, read.minimumEpoch, read.minimumRevision)
	}
	c.visibleRevision = max(c.visibleRevision, revision)
}

func (c *chassis) checkAcknowledgement(id consensus.SnapshotID) {
	if c.storedBy[id].Len() != fabric.ProcessorCount {
		c.ReportViolation("revision %d was acknowledged before both processors stored it", id.Revision)
	}
	c.visibleRevision, c.lastAcknowledgementTime = max(c.visibleRevision, id.Revision), c.Now
}

// checkConvergence runs after all faults have ended.
func (c *chassis) checkConvergence() {
	for _, slot := range c.slots {
		view := slot.process.machine.GetView()
		if !view.ProcessorLive || view.Epoch != c.decided.Epoch || view.CutOff {
			c.ReportViolation("%s has not converged on epoch %s: %+v", slot.member, c.decided.Epoch, view)
		}
	}
}
