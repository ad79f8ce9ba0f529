package rib

import "nsfr/internal/wire/route"

// GetInitialWatermarks returns the watermarks of a stream whose Export has not started.
func (s *Stream) GetInitialWatermarks() (watermarks [route.FamilyCount]Watermark) {
	for _, out := range s.sent {
		watermarks[out.table.family], _ = out.advanceWatermark() // During a promotion it is that of joinGroup.
	}
	return watermarks
}
