package export

import (
	"fmt"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// AssumeWatermarks returns an argument of PrepareResume for a connection whose card has yet to report its watermarks, which
// have at least sequence and revision. ConfirmWatermark must precede the stream's Export.
func (s *Stream) AssumeWatermarks(sequence, revision uint64) (watermarks [route.FamilyCount]Watermark) {
	for _, out := range s.sent {
		t, progress := out.table, &out.progress
		t.mutex.Lock()
		watermarks[t.family] = Watermark{
			Sequence: sequence, Export: progress.exportHash, Refresh: progress.refreshRequest, Revision: revision,
		}
		t.mutex.Unlock()
	}
	return watermarks
}

// DiscardBatches precedes Export. The prefixes of the queued batches are encoded again, with their current routes.
func (s *Stream) DiscardBatches() {
	for _, out := range s.sent {
		out.table.mutex.Lock()
		for priority := range priorityCount {
			if out.group != nil {
				out.spillQueue(priority, 0)
			}
		}
		out.table.mutex.Unlock()
	}
}

// LostChanges are the FIB changes that the previous processor had programmed on only one card.
type LostChanges struct {
	// The neighbor may hold any route for those of Prefixes that are in Announced. ConfirmWatermark modifies Prefixes.
	Prefixes, Announced *bitset.Set
	// AwaitsPublication reports whether a prefix without a published route will be published anyway.
	AwaitsPublication func(id uint32) bool
}

// ConfirmWatermark schedules what the neighbor lacks in a negotiated family according to the card's watermark.
// It fails if that has a lower revision than was assumed.
func (s *Stream) ConfirmWatermark(family route.Family, watermark Watermark, lost LostChanges) error {
	out := s.findAdjRIBOut(family)
	t, progress := out.table, &out.progress
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if out.group == nil {
		return ErrClosed
	}
	if watermark.Revision < progress.watermark.Revision {
		return fmt.Errorf("the watermark has revision %d, expected at least %d", watermark.Revision, progress.watermark.Revision)
	}
	if !progress.isCoveredBy(watermark) {
		out.scheduleTable()
	}
	progress.refreshRequest = max(progress.refreshRequest, watermark.Refresh)
	if lost.Prefixes.Len() > 0 {
		out.scheduleLostChanges(lost)
	}
	out.extendPresumption()
	if watermark.IsEndOfRIBSent {
		out.isEndOfRIBRequested.Store(true)
		out.endOfRIBVersion, out.hasStaleRoutes, progress.watermark.IsEndOfRIBSent = 0, false, true
	} else if out.endOfRIBVersion != 0 {
		out.endOfRIBVersion = t.position.version
	}
	return nil
}

// scheduleLostChanges restates their prefixes. No journal has the changes, so the watermark precedes every journal until they
// are sent. It needs Table.mutex.
func (out *adjRIBOut) scheduleLostChanges(lost LostChanges) {
	t, since := out.table, out.beginTransfer()
	since.sequence, out.progress.watermark.Sequence = 0, 0
	for _, rules := range out.listPossibleRules() {
		filter := prefixFilter{rules: rules}
		for id := range lost.Announced.All() {
			if filter.mayPass(id) {
				out.earlier.Add(id)
			}
		}
	}
	for id := range lost.Prefixes.All() {
		if !t.present.Has(id) && lost.AwaitsPublication(id) {
			lost.Prefixes.Remove(id) // Its publication makes it pending.
		}
	}
	out.scheduleEarlierRoutes(lost.Prefixes, since)
}
