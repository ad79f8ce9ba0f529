package rib

import (
	"context"
	"fmt"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// A connection whose card is late continues in two steps. The promotion must know what the neighbor may hold,
// because routes are replaced from then on, so it assumes the most. What the neighbor lacks can be added at any
// time before the first write, so that waits for the card's watermark.

// AssumeLateWatermarks returns an element of Promotion.Resumed for a connection whose watermarks have at least
// sequence and revision. ConfirmWatermarks must precede the stream's Export.
func (s *Stream) AssumeLateWatermarks(sequence, revision uint64) (watermarks [route.FamilyCount]Watermark) {
	for _, out := range s.sent {
		e, progress := &out.table.export, &out.progress
		e.mutex.Lock()
		watermarks[out.table.family] = Watermark{
			Sequence: sequence, Export: progress.exportHash, Refresh: progress.refreshRequest, Revision: revision,
		}
		e.mutex.Unlock()
	}
	return watermarks
}

// DiscardEncodedRoutes precedes Export. The stream then sends no route that the input so far has replaced.
func (s *Stream) DiscardEncodedRoutes(ctx context.Context) error {
	if err := s.rib.WaitSelected(ctx); err != nil {
		return err
	}
	for _, out := range s.sent {
		out.table.export.mutex.Lock()
		for priority := range priorityCount {
			if out.group != nil {
				out.spillQueue(priority, 0)
			}
		}
		out.table.export.mutex.Unlock()
	}
	return nil
}

// ConfirmWatermarks schedules what the neighbor lacks according to the card's watermarks. lostChanges are those that the
// previous processor had programmed only on that card. It fails if a watermark has a lower revision than was assumed.
func (s *Stream) ConfirmWatermarks(watermarks [route.FamilyCount]Watermark, lostChanges []route.Change) (err error) {
	err = ErrClosed
	s.rib.runBetweenBatches(func() {
		for _, out := range s.sent {
			t := out.table
			var lost, announced bitset.Set
			err = visitPrefixes(t, lostChanges, getChangePrefix, func(id uint32, change *route.Change) {
				lost.Add(id)
				if change.Entry.Source != route.NoSource && !change.Entry.IsIGPRoute() {
					announced.Add(id)
				}
				t.markDirty(id) // Only a selection finds that an ID is unused.
			})
			if err == nil {
				err = out.confirmWatermark(watermarks[t.family], &lost, &announced)
			}
			if err != nil {
				return
			}
		}
	})
	return err
}

func (out *adjRIBOut) confirmWatermark(watermark Watermark, lost, announced *bitset.Set) error {
	e, progress := &out.table.export, &out.progress
	e.mutex.Lock()
	defer e.mutex.Unlock()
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
	if lost.Len() > 0 {
		out.scheduleLostChanges(lost, announced)
	}
	out.extendPresumption()
	if watermark.IsEndOfRIBSent {
		out.isEndOfRIBRequested.Store(true)
		out.endOfRIBVersion, out.holdsStaleRoutes, progress.watermark.IsEndOfRIBSent = 0, false, true
	} else if out.endOfRIBVersion != 0 {
		out.endOfRIBVersion = e.position.version
	}
	return nil
}

// scheduleLostChanges restates prefixes. The neighbor may hold any route for those in announced. No journal has
// their changes, so the watermark precedes every journal until they are sent. It needs exportTable.mutex.
func (out *adjRIBOut) scheduleLostChanges(prefixes, announced *bitset.Set) {
	e, since := &out.table.export, out.beginTransfer()
	since.sequence, out.progress.watermark.Sequence = 0, 0
	for _, rules := range out.listPossibleRules() {
		filter := prefixFilter{rules: rules}
		for id := range announced.All() {
			if filter.mayPass(id) {
				out.earlier.Add(id)
			}
		}
	}
	for id := range prefixes.All() {
		state := out.table.states.At(id)
		if !e.present.Has(id) && (state.attributeID != 0 || state.flags.has(flagUnresolved|flagInherited)) {
			prefixes.Remove(id) // Its publication makes it due.
		}
	}
	out.scheduleEarlierRoutes(prefixes, since)
}
