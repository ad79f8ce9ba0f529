package rib

import (
	"context"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/wire/route"
)

// A connection whose card is late continues in two steps. The promotion must know what the neighbor may hold,
// because routes are replaced from then on, so it assumes the most. What the neighbor lacks can be added at any
// time before the first write, so that waits for the card's watermark.

// AssumeLateWatermarks returns an element of Promotion.Resumed for a connection whose watermarks have at least
// sequence and revision. ConfirmWatermarks must precede the stream's Export.
func (s *Stream) AssumeLateWatermarks(sequence, revision uint64) (watermarks [route.FamilyCount]Watermark) {
	return s.output.AssumeWatermarks(sequence, revision)
}

// DiscardEncodedRoutes precedes Export. The stream then sends no route that the input so far has replaced.
func (s *Stream) DiscardEncodedRoutes(ctx context.Context) error {
	if err := s.rib.WaitSelected(ctx); err != nil {
		return err
	}
	s.output.DiscardBatches()
	return nil
}

// ConfirmWatermarks schedules what the neighbor lacks according to the card's watermarks. lostChanges are those that the
// previous processor had programmed only on that card. It fails if a watermark has a lower revision than was assumed.
func (s *Stream) ConfirmWatermarks(watermarks [route.FamilyCount]Watermark, lostChanges []route.Change) (err error) {
	err = ErrClosed
	s.rib.runBetweenBatches(func() {
		for family, t := range s.rib.tables {
			if !s.parameters.Families[family] {
				continue
			}
			var lost, announced bitset.Set
			err = visitPrefixes(t, lostChanges, getChangePrefix, func(id uint32, change *route.Change) {
				lost.Add(id)
				if change.Entry.Source != route.NoSource && (!change.Entry.IsIGPRoute() || change.Fingerprint != 0) {
					announced.Add(id)
				}
				t.markDirty(id) // Only a selection finds that an ID is unused.
			})
			if err == nil {
				err = s.output.ConfirmWatermark(t.family, watermarks[family], export.LostChanges{
					Prefixes: &lost, Announced: &announced, AwaitsPublication: t.awaitsPublication,
				})
			}
			if err != nil {
				return
			}
		}
	})
	return err
}

// awaitsPublication needs the selection lock. It applies to a prefix without a published route.
func (t *table) awaitsPublication(id uint32) bool {
	state := t.states.At(id)
	return state.attributeID != 0 || state.flags.has(flagUnresolved|flagInherited)
}
