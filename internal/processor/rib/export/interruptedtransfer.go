package export

import "nsfr/internal/processor/rib/bitset"

// Each change of the export rules replaces what a member has queued by a re-export of the whole table. A neighbor that reads
// its first table more slowly than such commits arrive would get the same part of it for ever. From the second
// one on, the rest of its transfer therefore precedes all other bulk changes. Table.mutex guards everything in this file.

// interruptedTransfer changes only the order in which a member's bulk backlog is sent.
type interruptedTransfer struct {
	interruptionCount int
	// untransferred is nil, or holds the prefixes that were pending at interruptionVersion and have not been sent since.
	untransferred       *bitset.Set
	interruptionVersion uint64
	// awaitsReselection is set while all of them are outdated.
	awaitsReselection bool
}

// isFinishingTransfer reports whether the member leaves the batches of priority to the rest of its group.
func (out *adjRIBOut) isFinishingTransfer(priority priority) bool {
	return priority == priorityBulk && out.untransferred != nil
}

// interruptTransfer follows abandonGroup.
func (out *adjRIBOut) interruptTransfer() {
	t, backlog, postponed := out.table, &out.backlogs[priorityBulk], &out.postponed[priorityBulk]
	isInTransfer := !out.progress.watermark.IsEndOfRIBSent && backlog.Len()+postponed.Len() > t.exporter.Limits.SmallBatchSize
	if !isInTransfer || out.isAbsent || t.exporter.host.IsStandby() || out.untransferred != nil {
		return
	}
	out.interruptionCount++
	if out.interruptionCount > 1 {
		out.untransferred = new(bitset.Set)
		out.untransferred.AddSet(&backlog.Set)
		out.untransferred.AddSet(&postponed.Set)
		out.interruptionVersion = t.outdatedRoutes.limitPosition(t.position).version
	}
}

// continueTransfer precedes the choice of a task. It makes the untransferred prefixes the round of the backlog.
func (out *adjRIBOut) continueTransfer() {
	if out.untransferred == nil || len(out.queues[priorityBulk]) > 0 {
		return
	}
	backlog, postponed := &out.backlogs[priorityBulk], &out.postponed[priorityBulk]
	var due, waiting bitset.Set
	due.AddSet(&backlog.Set)
	due.IntersectSet(out.untransferred)
	waiting.AddSet(&postponed.Set)
	waiting.IntersectSet(out.untransferred)
	backlog.round, backlog.laterSince, out.awaitsReselection = due, backlog.since, false
	switch {
	case due.Len() > 0:
	case waiting.Len() == 0: // Every other prefix has become pending later, so End-of-RIB need not wait for it.
		for _, position := range []*exportPosition{&backlog.since, &backlog.laterSince, &postponed.since, &postponed.laterSince} {
			position.version = max(position.version, out.interruptionVersion)
		}
		out.untransferred = nil
	default:
		waiting.IntersectSet(&out.table.outdated)
		if waiting.Len() == 0 { // They are restricted.
			out.untransferred = nil
		}
		out.awaitsReselection = waiting.Len() > 0
	}
}

func (out *adjRIBOut) recordTransferred(task *exportTask) {
	if messages := task.batch.messages; out.isFinishingTransfer(task.priority) {
		for _, id := range task.batch.ids[messages[task.start].idEnd:messages[task.end].idEnd] {
			out.untransferred.Remove(id)
		}
	}
}
