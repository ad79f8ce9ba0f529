package consensus_test

import (
	"fmt"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
)

// operation is one request on a processor: a linearizable read, then a commit
// or, if a confirmation has expired, the rollback.
type operation struct {
	request configstore.Request
	round   consensus.Round
	// minimumRevision is the latest revision that any client had seen at the start.
	minimumRevision uint64
	// minimumEpoch is the highest epoch that had been won at the start.
	minimumEpoch fabric.Epoch
	proposed     consensus.SnapshotID
}

// sendRequests offers a request to each processor, so that a deposed one is
// also asked. Some requests are retries.
func (c *chassis) sendRequests() {
	for _, slot := range c.slots[:fabric.ProcessorCount] {
		p := slot.process
		if p == nil || p.observed.role != consensus.RoleActive {
			continue
		}
		if c.DrawChance(0.7) {
			c.requestCount++
		}
		name := fmt.Sprint("request ", c.requestCount)
		next := &operation{request: configstore.Request{RequestID: name, Text: []byte(name)}, minimumRevision: c.visibleRevision, minimumEpoch: c.decided.Epoch}
		if c.DrawChance(0.2) {
			next.request.ConfirmTimeout = c.DrawDuration(time.Millisecond, time.Second)
		}
		p.handle(p.member, func() {
			if p.operation == nil {
				p.operation, next.round = next, p.machine.StartRound()
			}
		})
	}
	c.Schedule(c.DrawDuration(20*time.Millisecond, time.Second), c.sendRequests)
}

// advanceOperation reports whether it passed an event to the machine.
func (p *process) advanceOperation() bool {
	switch {
	case p.operation == nil:
	case !p.operation.proposed.IsZero():
		p.finishProposal()
	case p.observed.role != consensus.RoleActive:
		p.operation = nil
	case p.machine.IsConfirmed(p.operation.round):
		if p.operation.proposed = p.propose(); !p.operation.proposed.IsZero() {
			return true
		}
		p.operation = nil
	}
	return false
}

func (p *process) propose() (id consensus.SnapshotID) {
	committed := p.machine.GetCommitted().Snapshot
	p.checkRead(p.machine.GetCommitted(), p.operation)
	current, found := p.disk.snapshots[committed]
	if !found {
		p.ReportViolation("%s serves revision %d without holding it", p.member, committed.Revision)
		return id
	}
	// A pending revision is followed by its confirmation or by another pending one.
	request := p.operation.request
	request.ExpectedRevision, request.ConfirmOnly = committed.Revision, current.Confirmation != nil && request.ConfirmTimeout == 0
	// A retry repeats the request of its first attempt. A confirmation keeps the previous text.
	for index, entry := range current.History {
		if entry.RequestID == request.RequestID {
			request.ExpectedRevision, request.ConfirmOnly = entry.Revision-1, entry.TextHash == current.History[index-1].TextHash
		}
	}
	next, result, err := current.Apply(request, p.GetWallTime())
	switch {
	case err != nil:
	case current.Confirmation != nil && current.Confirmation.Deadline.Before(p.GetWallTime()):
		p.Trace("automatic rollback", p.member)
		id = p.getSnapshotID(current.RollBack())
		err = p.machine.ProposeRollback(id)
	case result.Duplicate:
		p.Trace("retry of a committed request", p.member)
	case p.storeSnapshot(next):
		id = p.getSnapshotID(next)
		delete(p.refused, id) // A retry at the same virtual time has the same hash.
		err = p.machine.Propose(id)
	}
	if err != nil {
		p.ReportViolation("%s cannot propose: %v", p.member, err)
	}
	return id
}

func (p *process) finishProposal() {
	switch proposal := p.machine.GetProposal(); proposal.Phase {
	case consensus.PhaseStaging, consensus.PhasePublished:
		return
	case consensus.PhaseCommitted:
		p.Trace("commit acknowledged", p.member, proposal.Snapshot.Revision)
		p.checkAcknowledgement(proposal.Snapshot)
	case consensus.PhaseRejected:
		p.Trace("commit refused", p.member, proposal.Reason)
		p.refused[proposal.Snapshot] = true
	case consensus.PhaseUnknown:
		p.Trace("commit outcome unknown", p.member)
	}
	p.operation = nil
}
